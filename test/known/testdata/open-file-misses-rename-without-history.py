"""A program on A has written to `draft`, and keeps it open. B renames `draft` over `final`, and syncs. A purges its history, and is killed.
The recovered edit should follow the rename, and leave one file, `final`. With CONTROL=1 A keeps its history."""

from mount_lib import CONTROL, Program, settle, sh, sync, until, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo draft > draft; echo older > final", a.mount)
    sync(a, b)
    p = Program()
    p(f"f = open('{a.mount}/draft', 'r+b', buffering=0); f.write(b'EDIT!')")
    until(lambda: any((a.home / "drafts-1").glob("*")), "the edit has a draft")
    sh("mv draft final", b.mount)
    sync(b)
    CONTROL or a.run("history", "--purge", "/", "--yes")
    a.stop(kill=True), p.end()
    sh(f"umount -l {a.mount}", "/", check=False)
    a.up(mount=True)
    settle([a, b]), settle([a, b])
    files = b.folder()
    verdict(files != {"final": b"EDIT!\n"}, f"the folder has {files}")
