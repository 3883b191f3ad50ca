"""A deletion that every device has stays done, and a new device only copies the folder.

Three devices change some repositories apart, and sync. The user deletes half of the projects, and that syncs to all.
A device that joins afterwards can bring deleted repositories back, on every device.

It is a race, so up to twelve devices join. With CONTROL=1 nobody has worked apart.
"""
# Needs luck.

import itertools
import os
import time

from depot_lib import CONTROL, settle, verdict, world

# What b does first, and then what a, b and c do apart: e edits a file, r removes one, and d deletes the repository.
projects = ["_".join(x) for x in itertools.product(["", "e"], ["e", "ed", "d"], ["", "e", "r"], "er", ["del", "keep"])]


def work(device, column):
    for p in projects:
        for step in p.split("_")[column]:
            if step == "e":
                device.api("PUT", f"files/{p}/.git/f?wait=saved", b"%d" % column)
            else:
                device.api("DELETE", f"files/{p}/.git{'/g' * (step == 'r')}?recursive=true&wait=saved")


def paths(device):
    return {e["path"] for e in device.json("ls", "-R")}


with world() as w:
    devices = a, b, c = w.personal("a", "b", "c")
    for p, name in itertools.product(projects, "fgh"):
        a.api("PUT", f"files/{p}/.git/{name}?wait=saved", os.urandom(2000))
    settle(devices)
    if not CONTROL:
        c.run("pause")
        work(b, 0)
        b.run("sync")
        for column, d in enumerate(devices, 1):
            d.run("pause")
            work(d, column)
        for d in devices:
            d.stop()
        for d in c, b, c, a, b:
            d.up().run("resume")
            d.stop()
            d.turn(stay=0)
        for d in devices:
            d.wake()
    settle(devices)
    settle(devices)
    b.run("rm", "-r", *(p for p in projects if p.endswith("del")))
    for copy in b.json("conflicts") or []:
        b.api("DELETE", f"files/{copy['path']}?recursive=true&wait=saved")
    settle(devices)
    settle(devices)
    before = paths(a)
    for i in range(12):
        devices = [*devices, w.enter(f"new{i}", b).wake("--download-limit", "1MB")]
        settle(devices)
        time.sleep(0.5)
        if back := sorted(paths(a) - before):
            verdict(True, f"after join {i + 1}, the first device has {len(back)} deleted paths again: {back[:4]}")
    verdict(False, "nothing came back")
