"""A unit changes sides under a program that holds it, so the program reads a state that no device had.

Promised: while a program has one of a unit's files open for writing, other devices' changes wait (K5, K8).
Two devices have changed some units apart, and meet. Just as the other's side of one takes the name, a program on the
mount opens a file of it for writing. It reads `a` from the old side, and then `b` from the new one.

With CONTROL=1 the program starts two seconds later."""

# Needs luck.

import time
from concurrent.futures import ThreadPoolExecutor

from cli_lib import CONTROL, do, meet, need, verdict, world

ROUNDS = 3 if CONTROL else 6


def commit(device, unit, text):
    do(f"mkdir -p {unit}; cd {unit}; touch .lockboxunit hold; printf {text} | tee a b", device.mount)


def read_held(device, unit):
    top, end = device.mount / unit, time.monotonic() + 60
    while device.api("GET", f"files/{unit}/a")[1] != b"theirs":
        need(time.monotonic() < end, "the later side takes the name")
    time.sleep(2 * CONTROL)
    with open(top / "hold", "r+"):
        first = (top / "a").read_text()
        time.sleep(1)
        return first, (top / "b").read_text()


def mixed_reads(a, b, units):
    for unit in units:
        commit(a, unit, "first")
    meet(a, b)
    b.stop()
    for unit in units:
        commit(a, unit, "ours")
    a.stop()
    b.up(mount=True)
    for unit in units:
        commit(b, unit, "theirs")
    b.stop()
    a.up(mount=True)
    do("cat u*/*", a.mount)
    with ThreadPoolExecutor(len(units)) as pool:
        reads = pool.map(lambda unit: read_held(a, unit), units)
        b.up(mount=True)
        return [pair for pair in reads if pair[0] != pair[1]]


with world() as w:
    devices = w.circle(["a", "b"], mount=True)
    for n in range(ROUNDS):
        if mixed := mixed_reads(*devices, [f"u{n}{i}" for i in range(8)]):
            verdict(True, f"in round {n + 1}, {len(mixed)} of 8 held units were read mixed, as {mixed[0]}")
    verdict(False, "every held unit was read whole")
