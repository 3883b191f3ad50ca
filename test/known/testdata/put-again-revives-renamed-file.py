"""A tree is put, and another device renames one of its files. Putting the untouched tree again must not bring the old name back. With CONTROL=1 the tree has also been got."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab")
    sh("mkdir tree; echo text > tree/old", w.root)
    a.run("put", w.root / "tree", "tree")
    if CONTROL:
        a.run("get", "tree", w.root / "tree")
    sync(a, b)
    b.run("mv", "tree/old", "tree/new")
    sync(b, a)
    a.run("put", w.root / "tree", "tree")
    files = sorted(a.folder())
    verdict(files != ["tree/new"], f"the files are {files}")
