"""Hosts in network namespaces of their own, joined by path program. A failed set-up exits 2."""

import json, os, re, shutil, signal, subprocess, sys, tempfile, time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import product
from badpath import Path_
from gauges import call, log, mem, start, status
from product import Short, World, agree, need, settle, until
from wan import Host, _ip

CONTROL = os.environ.get("CONTROL") == "1"
now = time.monotonic


def verdict(fault, line):
    print(("FAULT: " if fault else "ok: ") + line, flush=True)
    sys.exit(int(bool(fault)))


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
            subprocess.run(["go", "build", "-o", binary, "."], cwd=Path(product.__file__).parent / "path-program", check=True)
        binaries = product.build()
        product.isolate()
        root = Path(tempfile.mkdtemp(prefix="lb"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + os.environ.get("SCRATCH", "6g"), "t", root], check=True)
        w = World(binaries, root)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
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
        except (Short, subprocess.SubprocessError, OSError) as e:
            print("set-up failed:", repr(e))
            sys.exit(2)
        finally:
            for n in w.nodes:
                n.stop(kill=True)
            if keep := os.environ.get("KEEP_LOGS"):
                os.makedirs(keep, exist_ok=True)
                for f in root.glob("*.log"):
                    shutil.copy(f, keep)
            subprocess.run(["umount", "-l", root])
            root.rmdir()


def host(node):
    """The number of a node's host on the path."""
    return node.world.nodes.index(node) + 1


def ip(node):
    return f"10.99.0.{host(node)}"


def rules(node, *inbound):
    """Replaces the node's firewall."""
    text = "flush ruleset\ntable ip f { chain i { type filter hook input priority 0; %s }; }\n" % "".join(r + ";" for r in inbound)
    subprocess.run([*node.prefix, "nft", "-f", "-"], input=text.encode(), check=True)


def deaf(node, *others):
    """The node hears nothing from these."""
    rules(node, *(f"ip saddr {ip(o)} drop" for o in others))


def online(node):
    peers = status(node)["peers_online"]
    return peers if isinstance(peers, int) else len(peers or [])


def restart(node, *flags, kill=False, mount=False):
    node.stop(kill)
    start(node, *flags, prefix=node.prefix, mount=mount)


def within(condition, seconds, every=0.25):
    """The seconds that the condition took to hold, or None."""
    began = now()
    while now() - began < seconds:
        if condition():
            return max(now() - began, 0.001)
        time.sleep(every)


def org(w, hubs=1):
    """An admin and hubs on the next hosts. Returns them, with the arguments for init."""
    admin, hs = w.node("admin"), [w.node(f"hub{i}") for i in range(hubs)]
    admin.run("admin", "init", "--name", "H", *(x for h in hs for x in ("--hub", h.addr)))
    for h in hs:
        admin.run("admin", "hub-config", h.addr, "--out", w.root / f"{h.name}.conf")
        h.spawn("hub", "--config", w.root / f"{h.name}.conf", "--listen", h.addr)
    until(lambda: admin.attempt("admin", "devices").returncode == 0, "the hubs meet")
    admin.run("admin", "enrol", "ann", "--out", w.root / "enrolment")
    return admin, hs, ("--enrol", w.root / "enrolment")


def said(r):
    return f"exit {r.returncode} {(r.stdout + r.stderr).decode(errors='replace').strip()[:400]!r}"
