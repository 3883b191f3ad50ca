"""A copies `site` and edits the copy. B's edit of `site/f` arrives.
A deletes `site`, and makes it a symbolic link to the copy.
B's edit must be in some file of the folder.
CONTROL=1 moves the copy there instead."""

from mount_lib import CONTROL, sh, sync, tree, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir site; echo 1 > site/f; cp -r site v2; echo A >> v2/f", a.mount)
    sync(a, b)
    sh("echo B >> site/f", b.mount)
    sync(b, a)
    sh(f"rm -r site; {'mv' if CONTROL else 'ln -s'} v2 site", a.mount)
    sync(a, b)
    files = tree(b.mount)
    verdict(b"1\nB\n" not in files.values(), f"B has {files}")
