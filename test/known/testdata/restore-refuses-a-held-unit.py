"""`restore --at` fails with `busy` while a program has a file of the unit open to write. With CONTROL=1 it is closed first."""

from cli_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    do("mkdir doc.pages; echo first > doc.pages/a", a.mount)
    meet(a, b)
    then = moment()
    do("echo second > doc.pages/a", a.mount)
    meet(a, b)
    with open(a.mount / "doc.pages/a", "ab", 0) as held:
        if CONTROL:
            held.close()
        done = a.attempt("restore", "--at", then, "doc.pages")
    verdict(b"busy" in done.stdout + done.stderr, said(done))
