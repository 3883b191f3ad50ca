"""Another device's unread work is kept. B commits, and A runs `rsync -au --delete` from an older copy of the repository.
B's commit is then whole in no repository. With CONTROL=1 there is no `-u`."""

from mount_lib import *

COMMIT = "git add .; git -c user.name=u -c user.email=u@example.com commit -qm"

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"git init -q r; cd r; echo 1 > base; {COMMIT} base; cp -a . {w.root}/stick", a.mount)
    sync(a, b)
    time.sleep(1.1)  # rsync goes by sizes and whole seconds.
    sh(f"echo 2 > theirs; {COMMIT} theirs", b.mount / "r")
    sync(b, a)
    sh(f"rsync -a{'' if CONTROL else 'u'} --delete {w.root}/stick/ r/", a.mount)
    sync(a, b)
    logs = sh('for d in .git*; do git --git-dir "$d" log --all --format=%s; done', b.mount / "r", check=False)
    verdict("theirs" not in logs.split(), f"B's logs have {logs!r}")
