"""With history off, a marked directory is deleted and made again in turns, the last time by a device on 0.3.0.
Nobody works apart, but some such directories get a conflict copy with the same files. It is a race, so twelve are tried.

Promised: a unit conflicts only after work apart (docs/reference/folder.md).

With CONTROL=1 both devices are upgraded."""

# Needs luck.

import copy
import os
import subprocess
import time
from pathlib import Path

from depot_lib import settle, verdict, world

FILL = "mkdir -p $d/e; echo $RANDOM >>$d/f; echo $RANDOM >>$d/e/g"
REMAKE = f"for f in f e/g; do lockbox cat $d/$f; done; lockbox rm -r $d; {FILL}; touch $d/.lockboxunit"

with world() as w:
    a, b, c, sleeper = w.circle("abcs")
    new = w.bin
    bins = {a: new, b: new if os.environ.get("CONTROL") else Path(os.environ["LOCKBOX_030_BIN"]), c: new}
    for device, w.bin in bins.items():
        device.stop(), device.up(True, ["--history-days", "0"])

    w.bin = new
    b.world = copy.copy(w)  # B's commands must be of its own release.
    b.world.bin = bins[b]

    def work(device, script):
        env = {**device.env, "PATH": f"{bins[device]}:/usr/bin"}
        subprocess.run(["bash", "-ec", f"for d in d{{1..12}}; do {script}; done"], cwd=device.mount, env=env, check=True, capture_output=True)
        settle([a, b, c]), time.sleep(1), settle([a, b, c])

    work(a, FILL)
    settle([a, b, c, sleeper])
    sleeper.stop()
    work(a, "touch $d/e/.lockboxunit")
    work(c, REMAKE)
    work(b, REMAKE)
    sleeper.up()
    settle([a, b, c, sleeper]), time.sleep(3), settle([a, b, c, sleeper])
    copies = [e["path"] for e in a.json("ls") if "conflict" in e["path"]]
    verdict(copies, f"{len(copies)} conflict copies: {copies[:3]}")
