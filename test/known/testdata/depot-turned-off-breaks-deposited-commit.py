"""A laptop deposits a commit, and loses its content. It starts beside a member while the only hub runs with `--depot off`, and gives the commit up.
When the depot is back, no copy of the repository has it whole. With CONTROL=1 the hub is down instead."""

from cli_lib import attempt, commit, do
from depot_lib import *

with world() as w:
    devices = laptop, desk = w.organised("laptop", "desk")
    laptop.stop(), laptop.wake(mount=True)
    do("git init -q --template= r", laptop.mount)
    commit(laptop.mount / "r", "first")
    settle(devices), desk.stop()
    do("for f in b c d; do head -c 99999 /dev/urandom >$f; done; git add .; git commit -qm second", laptop.mount / "r")
    laptop.run("sync", "--wait", "deposited"), laptop.stop()
    shutil.rmtree(laptop.home / "store/chunks")
    w.hub.stop()
    CONTROL or w.hub.serve("--depot", "off")
    desk.up(mount=True), laptop.up()
    time.sleep(22)
    w.hub.stop(), w.hub.serve()
    until(lambda: all(d.status().get("depot") == "ready" for d in devices), "the depot is back")
    time.sleep(8)
    for d in devices:
        d.attempt("sync")
    logs = [attempt(f"export GIT_DIR='{git}'; git fsck >/dev/null 2>&1 && git log --format=%s") for git in desk.mount.glob("r/.git*")]
    verdict((0, "second\nfirst") not in logs, f"the repositories have {logs}")
