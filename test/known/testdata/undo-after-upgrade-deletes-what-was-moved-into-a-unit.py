"""Under 0.2.1, a thief moves the owner's photos into a bundle. The desktop is upgraded, and undoes the thief's changes.
The undo fails: it lists the bundle and the photos as `beyond-history`, and leaves them where the thief put them. It deletes nothing.

Promised: `restore --device` brings back what that device moved (H6), and an upgrade keeps history (O5).

LOCKBOX_021_BIN names a folder with release 0.2.1. With CONTROL=1 the thief moves them into a plain directory."""

import os
import time
from pathlib import Path

from known_lib import CONTROL, NEW, meet, said, verdict, world

BOX = "album" if CONTROL else "album.pages"

with world(Path(os.environ["LOCKBOX_021_BIN"])) as w:
    desktop, laptop = w.circle(["desktop", "laptop"], mount=True)
    desktop.shell(f"mkdir photos {BOX} && echo wedding > photos/1.jpg && echo text > {BOX}/body")
    meet(w, desktop, laptop)
    before = desktop.contents()
    time.sleep(2)
    then = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(1.1)
    laptop.shell(f"mv photos {BOX}/")
    meet(w, desktop, laptop)
    laptop.stop()
    desktop.bin = NEW
    desktop.restart()
    desktop.run("evict", "laptop", "--yes")
    time.sleep(3)
    undo = desktop.attempt("restore", "--device", "laptop", "--since", then, "--wait", "saved")
    time.sleep(2)
    verdict(desktop.contents() != before, f"the undo: {said(undo)}; the files were {sorted(before)}, and are {desktop.paths()}")
