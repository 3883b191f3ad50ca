"""Hosts in namespaces joined by the path program, a link that can be bad in more ways than wan."""

from contextlib import ExitStack
from gauges import *
from wan import Host, _ip


class Path_:
    def __init__(s, process, hosts):
        s.process, s.hosts = process, hosts

    def set(s, host=0, **values):
        for key, value in values.items():
            print(host, key, value, file=s.process.stdin, flush=True)

    def stat(s):
        print("stat", file=s.process.stdin, flush=True)
        return json.loads(s.process.stdout.readline())


@contextmanager
def network(count, **values):
    """Yields a World whose next nodes are on hosts 1, 2, ..., and the path: 100 Mbit/s and 30 ms unless told."""
    with ExitStack() as stack:

        def spawn(*command):
            p = subprocess.Popen(list(map(str, command)), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(p).stdout.readline()
            return p

        binary = os.environ.get("PATH_PROGRAM")
        if not binary:
            binary = Path(stack.enter_context(tempfile.TemporaryDirectory()), "path")
            subprocess.run(["go", "build", "-o", binary, "."], cwd=Path(__file__).parent / "path-program", check=True)
        w = stack.enter_context(world())
        path = Path_(spawn(binary, count), [])
        for n in range(1, count + 1):
            holder = spawn("unshare", "--net", "sh", "-c", "echo; exec cat")
            host, device = Host(f"10.99.0.{n}", ("nsenter", "-t", str(holder.pid), "--net")), f"wan{n}"
            _ip("link", "set", device, "netns", holder.pid)
            _ip("link", "set", "lo", "up", prefix=host.prefix)
            _ip("addr", "add", f"{host.ip}/32", "dev", device, prefix=host.prefix)
            _ip("link", "set", device, "up", "txqueuelen", 2000, prefix=host.prefix)
            _ip("route", "add", "10.99.0.0/24", "dev", device, "congctl", "cubic", prefix=host.prefix)
            path.hosts.append(host)
        path.set(**values)
        w.hosts = list(path.hosts)
        yield w, path


def save(n, name, size, timeout=60):
    """Seconds until a new file is synced, or the timeout and the status."""
    try:
        t, r = timed(call, n, "PUT", f"files/{name}?timeout={timeout}s", os.urandom(size), timeout)
    except TimeoutError:
        return float(timeout), 0
    return t, r[0]


def restart(n, *flags, mount=False):
    n.stop()
    start(n, *flags, prefix=n.prefix, mount=mount)
    member(n)


def links(n):
    return re.findall(r"time=\S+T(\S+?)Z? .*msg=((?:dis)?connected.*)", log(n, 1 << 20))
