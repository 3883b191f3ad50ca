"""A copies two backups of a WAL database onto the mount in turn, and then the first again, each time the log before the database. All is well.
Then A runs `chmod g+w` on both. The database must still have its 15 rows. With CONTROL=1 there is no chmod."""

from mount_lib import CONTROL, sh, sync, verdict, world

KEEP = "'.dbconfig no_ckpt_on_close on'"


def insert(n):
    return f"'insert into t select randomblob(300) from generate_series(1, {n})'"


with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir one two; sqlite3 one/x.db 'pragma journal_mode=wal; create table t(x)' {insert(10)}; sqlite3 one/x.db {KEEP} {insert(5)}", w.root)
    sh(f"cp one/* two; sqlite3 two/x.db {insert(100)}; sqlite3 two/x.db {KEEP} {insert(7)}", w.root)
    for backup in ("one", "two", "one"):
        sh(f"mkdir -p d; cp ../{backup}/x.db-wal ../{backup}/x.db d", a.mount)
        sync(a, b)
    CONTROL or sh("chmod g+w d/x.db d/x.db-wal", a.mount)
    sync(a, b)
    rows = sh("sqlite3 d/x.db 'select count(*) from t'", b.mount, check=False).strip()
    verdict(rows != "15", f"x.db has {rows} rows of 15, beside {sh('ls d', b.mount).splitlines()}")
