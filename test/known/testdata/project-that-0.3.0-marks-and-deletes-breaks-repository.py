"""A device of 0.3.0 marks a project as a unit and deletes it, while another commits to the repository in it.
That repository keeps only its changed files. With CONTROL=1 both devices are upgraded."""

from cli_lib import *

with world() as w:
    new = w.bin
    old = new if CONTROL else Path(os.environ["LOCKBOX_030_BIN"])
    a, b = w.circle("ab", mount=True)
    do("git init -q project", a.mount)
    commit(a.mount / "project", "base")
    meet(a, b)
    a.stop()
    commit(b.mount / "project", "apart")
    b.stop()
    w.bin = old
    do("touch project/.lockboxunit", a.up(True).mount)
    a.run("rm", "-r", "project", "--wait", "saved")
    w.bin = new
    b.up(True)
    until(lambda: a.status()["peers_online"] and b.status()["peers_online"], "the devices connect")
    for device, w.bin in [(a, old), (b, new)] * 3:
        device.run("sync", "--wait", "all", "--timeout", "30s")
        time.sleep(0.5)
    logs = [attempt("git fsck && git log --format=%s", git.parent) for git in b.mount.glob("project*/.git")]
    verdict((0, "apart\nbase") not in logs, f"git says {logs}")
