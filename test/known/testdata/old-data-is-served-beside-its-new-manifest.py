"""One process's changes "show on the other devices in the order in which they were made, whatever their size"
(docs/reference/mount.md).
One process rewrites a large data file, and then its small manifest. Both sync to the desktop. The laptop, on a slow link,
has fetched only the manifest when it goes out of reach. It then serves the new manifest beside the old data, with no
error: a state that never existed. Old beside old, or a failed read, would be right.
With CONTROL=1 there is no desktop, so the saves are not yet synced, and the laptop keeps them in order."""

# Needs luck.

import os
import time

from depot_lib import CONTROL, need, settle, until, verdict, world

with world() as w:
    writer, laptop, *desk = w.circle(["writer", "laptop"] + ([] if CONTROL else ["desk"]), mount=True)
    old, new = os.urandom(5 << 20), os.urandom(5 << 20)

    def save(data, manifest):
        (writer.mount / "data").write_bytes(data)
        (writer.mount / "manifest").write_bytes(manifest)

    save(old, b"old")
    settle([writer, laptop, *desk])
    laptop.run("limit", "--download", "100kB")
    time.sleep(3)
    settle([writer, laptop, *desk])
    save(new, b"new")
    time.sleep(8)
    for device in writer, *desk:
        device.stop()
    until(lambda: laptop.status()["peers_online"] == 0, "the laptop is alone")
    time.sleep(4)

    def read(name):
        try:
            return (laptop.mount / name).read_bytes()
        except OSError:
            return None

    manifest, data = read("manifest"), {old: "old", new: "new", None: "unreadable"}.get(read("data"), "other")
    need(data != "new", "the large file has not come")
    verdict(manifest == b"new" and data == "old", f"the laptop reads the manifest as {manifest}, and the data as {data}")
