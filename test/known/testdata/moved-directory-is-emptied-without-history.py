"""A rename beats a deletion. A, with history off, moves a directory out of one that B deletes meanwhile.
The moved directory stays, without its file. With CONTROL=1 A keeps history."""

from depot_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put("Old/Photos/1.jpg", b"picture")
    b.stop(), a.stop()
    flags = [] if CONTROL else ["--history-days", "0"]
    a.up(flags=flags).run("mv", "Old/Photos", "Photos", "--wait", "saved")
    a.stop()
    b.up().run("rm", "-r", "Old", "--wait", "saved")
    a.up(flags=flags)
    for _ in range(3):
        settle([a, b]), time.sleep(1)
    verdict(b.read("Photos/1.jpg") != b"picture", f"B has {b.folder()}")
