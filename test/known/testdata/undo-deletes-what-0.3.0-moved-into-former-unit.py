"""A device on 0.3.0 renames D to D.app, and that is undone. It then moves o/g into D, and renames D again.
The second undo succeeds, but deletes g from D and does not put it back in o. Only history has it.

Promised: `restore --device` brings back what that device moved (H6).

With CONTROL=1 both devices are upgraded."""

import os
import time
from pathlib import Path

from operator_lib import level, sh, upgrade, verdict, world

with world(Path(os.environ["LOCKBOX_030_BIN"])) as w:
    devices = a, c = w.circle("ac", mount=True)
    upgrade(a)
    if os.environ.get("CONTROL"):
        upgrade(c)
    sh("mkdir D o; echo f >D/f; echo g >o/g", c.mount)
    level(devices)
    for commands in ["mv D D.app"], ["mv o/g D/g", "mv D D.app"]:
        time.sleep(1.1)
        since = time.strftime("%Y-%m-%d %H:%M:%S")
        time.sleep(1.1)
        for command in commands:
            sh(command, c.mount)
            c.run("sync", "--wait", "all")
        level(devices)
        undo = a.attempt("restore", "--device", c.id, "--since", since)
        level(devices), time.sleep(2), level(devices)
    files = sorted(e["path"] for e in a.json("ls", "-R") if e["type"] == "file")
    verdict(files != ["D/f", "o/g"], f"the undo gave exit {undo.returncode}; the folder has {files}")
