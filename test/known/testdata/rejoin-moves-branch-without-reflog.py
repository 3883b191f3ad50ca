"""A laptop on 0.2.0 pushes to a packed branch of a bare repository with no network, and is evicted. It is upgraded, and joins again. What it brings back replaces nothing,
so the circle's branch must stay where it was. With CONTROL=1 the repository keeps reflogs."""

from known_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "
RELEASED = Path(os.environ["LOCKBOX_020_BIN"])


def push(device, subject):
    shell(GIT + f"git commit -qm {subject} --allow-empty && git push -q {device.mount}/r.git main", w.root / "work")


with world() as w:
    admin = w.found(1)
    desk, laptop = w.person("ann", ["desk", "laptop"], mount=True, before=lambda d: setattr(d, "bin", RELEASED if d.name == "laptop" else NEW))
    shell(GIT + "git init -qb main work", w.root)
    laptop.shell(GIT + f"git init -q --bare -b main r.git && git -C r.git config core.logAllRefUpdates {str(CONTROL).lower()}")
    push(laptop, "shared")
    laptop.shell(GIT + "git -C r.git pack-refs --all")
    meet(w, laptop, desk)
    w.split([laptop], [desk, *w.hubs])
    push(laptop, "evicted")
    laptop.stop()
    admin.run("admin", "evict", "ann", "laptop", "--yes", "--wait")
    w.split()
    laptop.bin = NEW
    laptop.run("join", desk.json("invite")["code"], "--name", "laptop")
    laptop.up().member()
    until(lambda: "evicted" in desk.shell(GIT + "git -C r.git log --all --format=%s", check=False).split(), "the laptop's commit comes back")
    meet(w, laptop, desk)
    branches = desk.shell(GIT + "git -C r.git for-each-ref --format='%(refname:short) %(subject)'").splitlines()
    verdict("main shared" not in branches, f"the desk's branches are {branches}")
