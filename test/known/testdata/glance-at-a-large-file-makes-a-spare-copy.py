"""A program reads all of another device's edited file of 2 MB, and saves over it. That must leave no conflict copy.
It does if anything reads the file's start between the program's open and its first read.

CONTROL=1 leaves that glance out."""

from mount_lib import CONTROL, Program, sh, sync, tree, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("seq 300000 > f; echo B >> f", b.mount)
    sync(b, a)
    editor = Program()
    editor(f"path = '{a.mount}/f'; f = open(path)")
    if not CONTROL:
        sh("head -c 10 f", a.mount)
    editor("f.read(); f.close(); f = open(path, 'w'); f.write('A'); f.close()")
    editor.end()
    names = list(tree(a.mount))
    verdict(names != ["f"], f"the folder has {names}")
