"""A backs up a directory with a bare git repository and a video, by rsync. After a new commit it runs rsync again, and is lost for good while the video is copied.
Changes of one process show in order, so git on B must find the old commit or the new one. With CONTROL=1 A is not lost."""

from known_lib import *

GIT = "export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@b GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@b; "
COMMIT = "date +%N > w/f; git -C w add .; git -C w commit -qm x; git -C w push -q ../s/r.git main; "
with world() as w:
    a, b = w.circle("ab", mount=True)
    shell(GIT + "git init -q -b main w; git init -q --bare -b main s/r.git; " + COMMIT, w.root)
    a.shell(f"rsync -a {w.root}/s/ backup/; true")
    settle([a, b])
    time.sleep(1.1)
    shell(GIT + COMMIT + "mkdir s/z; head -c 3000000 /dev/urandom > s/z/video", w.root)
    rsync = sp.Popen(["rsync", "-a", "--bwlimit=400", f"{w.root}/s/", a.mount / "backup"], stderr=sp.DEVNULL)
    time.sleep(4)
    if CONTROL:
        rsync.wait(), a.sync()
    a.stop(kill=True)
    rsync.kill(), rsync.wait()
    time.sleep(1)
    log = b.shell("git -C backup/r.git log --oneline main", check=False)
    verdict("fatal" in log, f"git log on B: {log!r}")
