"""Hosts in network namespaces, joined by the wan program: real TCP and UDP under delay, loss and a rate."""

from __future__ import annotations

import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Host:
    ip: str
    prefix: tuple[str, ...]  # runs a command in the host's namespace


@dataclass(frozen=True)
class Wan:
    hosts: list[Host]
    process: subprocess.Popen[str]

    def tell(self, line: str) -> None:
        """Changes the path: "loss 0.01", "cut 2" or "heal 2"."""
        print(line, file=self.process.stdin, flush=True)


def _ip(*args: object, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", *map(str, args)], check=True)


@contextmanager
def wan(count: int, rtt_ms: float, mbit: float, congestion: str = "cubic") -> Iterator[Wan]:
    """Call this after product.isolate(). CUBIC is what Linux distributions, macOS and Windows ship."""
    with ExitStack() as stack:

        def start(*command: object) -> subprocess.Popen[str]:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), text=True, **pipes))
            process.stdout.readline()
            return process

        binary = Path(stack.enter_context(tempfile.TemporaryDirectory()), "wan")
        subprocess.run(["go", "build", "-o", binary, "."], cwd=Path(__file__).parent / "wan-program", check=True)
        path = start(binary, "-rtt", f"{rtt_ms}ms", "-mbit", mbit, count)
        _ip("addr", "add", "10.99.0.254/24", "dev", "wan0")
        _ip("link", "set", "wan0", "up")
        hosts = []
        for n in range(1, count + 1):
            holder = start("unshare", "--net", "sh", "-c", "echo; exec cat")
            host, device = Host(f"10.99.0.{n}", ("nsenter", "-t", str(holder.pid), "--net")), f"wan{n}"
            _ip("link", "set", device, "netns", holder.pid)
            _ip("link", "set", "lo", "up", prefix=host.prefix)
            _ip("addr", "add", f"{host.ip}/32", "dev", device, prefix=host.prefix)
            _ip("link", "set", device, "up", "txqueuelen", 2000, prefix=host.prefix)
            _ip("route", "add", "10.99.0.0/24", "dev", device, "congctl", congestion, prefix=host.prefix)
            hosts.append(host)
        yield Wan(hosts, path)
