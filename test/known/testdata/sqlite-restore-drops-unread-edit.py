"""A save replaces only what its own program has read. A backs a database up, B adds a row, and A runs SQLite's `.restore` of the backup.
B's row is then only in history. With CONTROL=1 A copies the backup over the file."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"sqlite3 app.db 'create table t(x); insert into t values (1)' '.backup {w.root}/old.db'", a.mount)
    sync(a, b)
    sh("sqlite3 app.db \"insert into t values ('row of B')\"", b.mount)
    sync(b, a)
    sh(f"cp {w.root}/old.db app.db" if CONTROL else f"sqlite3 app.db '.restore {w.root}/old.db'", a.mount)
    sync(a, b)
    verdict(not any(b"row of B" in data for data in tree(b.mount).values()), f"B has {os.listdir(b.mount)}")
