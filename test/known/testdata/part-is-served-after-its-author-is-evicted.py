"""A metered desktop has the first part of a long copy, and has heard of the whole. The server gets the whole while the desktop is off.
The laptop is then evicted while the server is off, and the desktop gives the part as the file, though the rest is not lost.

Promised: a part of a file is not given once a later state is known (docs/promises.md).

With CONTROL=1 nobody is evicted, and the read fails."""

import os
import subprocess

from depot_lib import CONTROL, need, settle, until, verdict, world

PART = 64 << 10

with world() as w:
    laptop, desktop, server = w.circle(["laptop", "desktop", "server"])
    laptop.stop(), laptop.up(True)
    settle([laptop, desktop, server])
    server.stop()

    video = os.urandom(20 * PART)
    copy = subprocess.Popen(["dd", "bs=64k", "status=none", f"of={laptop.mount}/video"], stdin=subprocess.PIPE)
    copy.stdin.write(video[:PART]), copy.stdin.flush()
    until(lambda: desktop.read("video") == video[:PART], "the desktop has the part")
    desktop.run("metered", "yes")
    copy.communicate(video[PART:])
    until(lambda: desktop.json("ls")[0]["size"] == len(video), "the desktop hears of the whole")
    desktop.stop(), server.up()
    until(lambda: server.read("video") == video, "the server has the whole")
    server.stop(), laptop.stop(), desktop.up()

    need(desktop.read("video") is None, "the read fails while the laptop is a member")
    if not CONTROL:
        desktop.run("evict", "laptop", "--yes")
    got = desktop.read("video")
    verdict(got not in (None, video), "the read fails" if got is None else f"cat exits 0 with {len(got)} of {len(video)} bytes")
