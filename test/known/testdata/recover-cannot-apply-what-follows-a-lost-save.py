"""One program edits a file that is too large for the depot, and then a note that is named after it. The laptop is lost.
`recover` fails, and gives the note only as a copy. With CONTROL=1 the large file is not edited."""

from depot_lib import *

with world() as w:
    laptop, desktop = w.organised("laptop", "desktop", quota="3MB")
    w.admin.run("admin", "policy", "--standby", "off")  # An inventory would have the large file.
    for name in "video", "video.txt":
        laptop.put(name, b"old")
    desktop.stop(), laptop.stop()
    laptop.wake(mount=True)
    for name, data in [("video", os.urandom(5 << 20)), ("video.txt", b"new")][CONTROL:]:
        (laptop.mount / name).read_bytes()
        (laptop.mount / name).write_bytes(data)
    time.sleep(5)
    laptop.stop()
    w.admin.run("admin", "evict", "ann", "laptop", "--yes")
    desktop.wake()
    until(lambda: b"video.txt" in desktop.attempt("recover", "laptop", "--dry-run").stdout, "the note is listed as left")
    took = desktop.attempt("recover", "laptop", "--yes")
    verdict(desktop.read("video.txt") != b"new", said(took))
