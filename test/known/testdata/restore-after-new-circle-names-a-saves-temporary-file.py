"""After a new circle, `restore --at` fails over the temporary name of a save, though its result is complete.

Promised: `beyond-history` means that this device no longer holds what was there at that time.

What happens: a program writes f.t, and half a second later renames it over f. In a new circle, a restore to a time
before that save brings f back, lists f.t as beyond-history, and exits 1. There was no f.t at that time.

CONTROL=1 stays in the first circle.
"""
from operator_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d; echo 1 > d/f", a.mount)
    level([a, b])
    time.sleep(1.2)
    then = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(1.2)
    sh("echo 2 > d/f.t; sleep 0.5; mv d/f.t d/f", a.mount)
    level([a, b])
    if not CONTROL:
        a.stop()
        b.stop()
        a.new_circle()
        a.up(True)
    done = a.attempt("restore", "d", "--at", then)
    until(lambda: (a.mount / "d/f").read_text() == "1\n", "the file comes back", 20)
    verdict(b"beyond-history" in done.stdout, said(done))
