"""Drives real lockbox processes through their commands and API, on a private loopback network."""

from __future__ import annotations

import ctypes
import fcntl
import http.client
import json
import os
import secrets
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import quote

_ports = count(7100)


class Short(Exception):
    """The product fell short of a check."""


def need(condition: object, what: str) -> None:
    if not condition:
        raise Short(what)


def until(condition: Callable[[], object], what: str, timeout_s: float = 60) -> float:
    """Polls until the condition holds, and returns the seconds that it took."""
    start = time.perf_counter()
    while not condition():
        need(time.perf_counter() - start < timeout_s, f"not within {timeout_s:g} s: {what}")
        time.sleep(0.02)
    return time.perf_counter() - start


def build() -> Path:
    """Returns $LOCKBOX_BIN, or else builds the checkout in the current directory, once for each commit."""
    if "LOCKBOX_BIN" in os.environ:
        return Path(os.environ["LOCKBOX_BIN"])
    need(Path("cmd/lockbox").is_dir(), "cmd/lockbox does not exist")
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"], text=True).strip()
    out = Path(tempfile.gettempdir(), f"lockbox-built-{commit}")
    if not (out / "lockbox").exists():
        subprocess.run(["go", "build", "-o", f"{out}/", "./cmd/..."], check=True)
    return out


def isolate() -> None:
    """Moves this process into a new network namespace with only loopback up, and mounts of its own."""
    clone_newnet_newns, siocsifflags, up_loopback_running = 0x40020000, 0x8914, 0x49
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet_newns):
        raise OSError(ctypes.get_errno(), "unshare")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with socket.socket() as s:
        fcntl.ioctl(s, siocsifflags, struct.pack("16sH22x", b"lo", up_loopback_running))


class _UnixHTTP(http.client.HTTPConnection):
    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(str(self.path))


class Node:
    """One home (a device's, a hub's or an admin's) and the process that serves it."""

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name, self.id = world, name, ""
        self.home = world.root / name
        host = world.hosts.pop(0) if world.hosts else None
        self.addr = f"{host.ip if host else '127.0.0.1'}:{next(_ports)}"
        self.prefix = host.prefix if host else ()
        self.process: subprocess.Popen[bytes] | None = None
        self.env = {
            **os.environ,
            "LOCKBOX_HOME": str(self.home),
            "LOCKBOX_UNLOCK_FILE": str(world.root / "unlock"),
            "LOCKBOX_PHRASE_FILE": str(world.root / "phrase"),
        }

    def attempt(self, *args: object, data: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        command = [*self.prefix, str(self.world.bin / "lockbox"), *map(str, args)]
        return subprocess.run(command, env=self.env, input=data, capture_output=True, timeout=300)

    def run(self, *args: object, data: bytes = b"") -> bytes:
        done = self.attempt(*args, data=data)
        need(done.returncode == 0, f"{self.name}: {args[0]} exited {done.returncode}: {done.stderr[-120:]!r}")
        return done.stdout

    def json(self, *args: object) -> Any:
        return json.loads(self.run(*args, "--json"))

    def api(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 10) -> tuple[int, bytes]:
        conn = _UnixHTTP("lockbox", timeout=timeout_s)
        conn.path = self.home / "api.sock"
        try:
            conn.request(method, quote(f"/v1/{path}", safe="/?=&"), body)
            reply = conn.getresponse()
            return reply.status, reply.read()
        finally:
            conn.close()

    def status(self) -> Any:
        return json.loads(self.api("GET", "status")[1])

    def put(self, path: str, data: bytes, wait: str = "synced") -> None:
        self.run("put", "-", path, "--wait", wait, "--timeout", "30s", data=data)

    def folder(self) -> dict[str, bytes]:
        """Every file's path and content."""
        paths = [e["path"] for e in self.json("ls", "-R") or [] if e["type"] == "file"]
        return {p: self.api("GET", f"files/{p}")[1] for p in paths}

    def spawn(self, *args: object) -> None:
        with (self.world.root / f"{self.name}.log").open("ab") as log:
            command = [*self.prefix, str(self.world.bin / "lockbox"), *map(str, args)]
            self.process = subprocess.Popen(command, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def up(self, mount: bool = False) -> Node:
        self.spawn("up", "--listen", self.addr, "--no-lan", *(["--mount", self.mount] if mount else []))
        until(lambda: self.attempt("status").returncode == 0, f"{self.name} starts", 20)
        if mount:
            until(lambda: os.path.ismount(self.mount), f"{self.name} mounts", 10)
        return self

    @property
    def mount(self) -> Path:
        return self.world.root / f"{self.name}.mnt"

    def stop(self, kill: bool = False) -> None:
        if self.process:
            self.process.kill() if kill else self.process.terminate()
            try:
                self.process.wait(15)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()
            self.process = None

    def holds(self, needles: list[bytes]) -> bool:
        """Whether any file in this home, or its name, contains one of these byte strings."""
        files = (p for p in self.home.rglob("*") if p.is_file())
        return any(n in data for data in (os.fsencode(p) + p.read_bytes() for p in files) for n in needles)


class World:
    """A scratch folder with one user's devices, and perhaps an organisation."""

    def __init__(self, binaries: Path, root: Path) -> None:
        self.bin, self.root = binaries, root
        self.nodes: list[Node] = []
        self.hosts: list[Any] = []  # of wan.py; the next nodes are put on them
        (root / "unlock").write_text(secrets.token_hex(16))
        (root / "unlock").chmod(0o600)

    def node(self, name: str) -> Node:
        self.nodes.append(Node(self, name))
        return self.nodes[-1]

    def circle(self, names: str, *init_args: object, mount: bool = False) -> list[Node]:
        """Founds a circle of running devices that agree, one for each letter."""
        first = self.node(names[0])
        founded = first.json("init", "--name", first.name, *init_args)
        first.id = founded["device"]
        (self.root / "phrase").write_text(founded["phrase"])
        (self.root / "phrase").chmod(0o600)
        devices = [first.up(mount), *(self.join(name, first, mount) for name in names[1:])]
        agree(devices)
        until(lambda: all(d.status()["state"] == "member" for d in devices), "devices catch up")
        return devices

    def join(self, name: str, sponsor: Node, mount: bool = False) -> Node:
        device = self.node(name)
        device.id = device.json("join", sponsor.json("invite")["code"], "--name", name)["device"]
        return device.up(mount)


def hubs_answer(admin: Node) -> bool:
    """Whether the hubs list the fleet. After all have lost their disks they do so with exit status 3, until an admin vouches."""
    done = admin.attempt("admin", "devices")
    unvouched = done.returncode == 3 and b"hubs vouch" in done.stdout + done.stderr
    return done.returncode == 0 or unvouched and admin.attempt("admin", "hubs").returncode == 0


def agree(devices: list[Node]) -> float:
    """Waits until these devices have one log and take exactly each other for the members."""

    def same() -> bool:
        views = {(s["epoch"], s["recipient_digest"], frozenset(s["members"])) for s in map(Node.status, devices)}
        return len(views) == 1 and views.pop()[2] == {d.id for d in devices}

    return until(same, "one log, with exactly the expected members")


def settle(devices: list[Node]) -> None:
    """Waits until every device is connected to the others and has everything."""

    def connected(d: Node) -> bool:
        peers = d.status()["peers_online"]
        return (peers if isinstance(peers, int) else len(peers or [])) >= len(devices) - 1

    until(lambda: all(map(connected, devices)), "devices connect")
    for device in devices:
        device.run("sync", "--wait", "all", "--timeout", "30s")


@contextmanager
def bar(scratch: str | None = None) -> Iterator[World]:
    """Runs a check: builds, isolates, cleans up, and turns a shortfall into exit status 1."""
    world = None
    try:
        binaries = build()
        isolate()
        world = World(binaries, Path(tempfile.mkdtemp(prefix="lb", dir=scratch)))
        yield world
    except Short as short:
        print(short)
        sys.exit(1)
    finally:
        if world:
            for node in world.nodes:
                node.stop()
            shutil.rmtree(world.root, ignore_errors=True)
