"""One process on B makes two files. A moves one over the other, unread, which is then only in history.
With CONTROL=1 two processes make them."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("(echo first > one); (echo second > two)" if CONTROL else "echo first > one; echo second > two", b.mount)
    sync(b, a)
    sh("mv one two", a.mount)
    sync(a, b)
    verdict(b"second\n" not in tree(b.mount).values(), f"B has {tree(b.mount)}")
