"""Both devices are online. On B `git status` runs in a loop. A runs `git commit -a` up to 60 times, until git says "repository has been updated,
but unable to write new_index file". A then commits another file, which should not undo that commit.
With CONTROL=1 B runs `git --no-optional-locks status`."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(GIT + "git init -qb main r; cd r; for i in $(seq 60); do echo 0 > f$i; done; git add .; git commit -qm one", a.mount)
    sync(a, b)
    stop, flag = w.root / "stop", "--no-optional-locks" if CONTROL else ""
    loop = f"for i in $(seq 1500); do [ -e {stop} ] && break; git {flag} status >/dev/null 2>&1; sleep .03; done"
    looker = subprocess.Popen(["bash", "-c", GIT + loop], cwd=b.mount / "r")
    for i in range(1, 61):
        if "has been updated" in sh(GIT + f"echo {i} > f{i}; git commit -qam {i}; sleep .1", a.mount / "r", check=False):
            break
    stop.touch(), looker.wait()
    sync(a, b, a)
    changed = sh(GIT + "echo g > g; git add g; git commit -qm g; git show --name-only --format=", a.mount / "r").split()
    verdict(changed != ["g"], f"after {i} commits, `git add g; git commit` changed {changed}")
