"""Two devices commit apart, and one learns of the conflict from the depot. A few of its files are then never
deposited, so `sync --wait deposited` exits 3 until the devices meet."""

# Needs luck.

from circle_lib import *

COMMIT = """for r in 1 2 3 4; do (
git init -q g$r; cd g$r; head -c 200000 /dev/urandom > $0; echo $0 >> log$0; git add $0 log$0
git -c user.name=a -c user.email=a@example.com commit -qm $0; [ $r -lt 3 ] || git gc -q; git status -s; cd ..
[ -d h$r ] || hg init h$r; cd h$r; head -c 200000 /dev/urandom > $0; hg commit -u a -Am $0 $0; hg status
) & done; wait"""


def commit(d, name):
    sh("sh", "-c", 'cd "$1"; ' + COMMIT, name, d.mount)


def deposit(d):
    return d.attempt("sync", "--wait", "deposited", "--timeout", "20s")


with world() as w:
    a, b = w.circle("ab", mount=True)
    hub = w.node("hub")
    hub.spawn("hub", "--personal", hub.addr)
    until(lambda: "lockboxhub1" in log_of(hub), "the hub starts")
    a.run("adopt", re.search(r"lockboxhub1\S+", log_of(hub))[0])
    commit(a, "first")
    settle([a, b])
    b.stop()
    commit(a, "a")
    need(deposit(a).returncode == 0, "the first side is deposited")
    a.stop()
    w.split([b], [hub])
    up(b, mount=True)
    commit(b, "b")
    w.split()
    deposit(b)  # It collects first.
    print(said(b.attempt("conflicts")))
    done = deposit(b)
    verdict(done.returncode != 0, said(done))
