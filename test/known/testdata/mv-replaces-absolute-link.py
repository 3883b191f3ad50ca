"""`link` leads to a directory of the mount by its whole path. `lockbox mv file link` must move the file into that directory, as a shell does. With CONTROL=1 the link is relative."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir dir; echo text > file; ln -s {'dir' if CONTROL else a.mount / 'dir'} link", a.mount)
    sync(a)
    a.run("mv", "file", "link")
    files = sorted(a.folder())
    verdict(files != ["dir/file"], f"the files are {files}")
