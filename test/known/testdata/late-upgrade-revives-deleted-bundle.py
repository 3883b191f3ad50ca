"""After `sync --wait all`, devices can be upgraded one after another, and what is deleted stays deleted.

Both devices have some photo libraries. The first is upgraded, and deletes them. The second is upgraded next, and some come back.

With CONTROL=1 both are upgraded before the deletion.
"""

# Needs luck.

from operator_lib import *

ROWS = "create table t(x); insert into t select randomblob(100) from generate_series(1, 2000)"

with world(V021) as w:
    a, b = w.circle("ab", mount=True)
    for i in range(8):
        sh(f"mkdir {i}.photoslibrary; sqlite3 {i}.photoslibrary/db '.dbconfig no_ckpt_on_close on' 'pragma journal_mode=wal; {ROWS}'", a.mount)
    level([a, b])
    b.stop()
    upgrade(a)
    if CONTROL:
        level([a, upgrade(b)])
    sh("rm -r [0-5].photoslibrary", a.mount)
    a.run("sync", "--wait", "saved")
    before = a.paths()
    if not CONTROL:
        upgrade(b)
    level([a, b])
    time.sleep(2)
    level([a, b])
    back = sorted(set(a.paths() + b.paths()) - set(before))
    verdict(back, f"these are back: {back}")
