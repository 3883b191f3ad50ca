"""A laptop on 0.1.0 edits a video while the desktop is off, and both are upgraded. Nobody else has changed it, so the desktop must show no conflict while the edit is on its way.
With CONTROL=1 both have this release from the start."""

from upgrade_lib import *

with world(NEW if CONTROL else OLD) as w:
    laptop, desktop = w.circle("ld")
    laptop.put("video", b"old")
    settle([laptop, desktop])
    desktop.stop()
    laptop.put("video", os.urandom(20 << 20), "saved")
    laptop.stop()
    laptop.bin = desktop.bin = NEW
    laptop.flags = ("--upload-limit", "200KB")
    desktop.up(mount=False), laptop.up(mount=False)
    until(lambda: desktop.status()["incoming"], "the edit is on its way")
    time.sleep(3)
    verdict(desktop.json("conflicts"), f"the desktop lists {desktop.paths()}")
