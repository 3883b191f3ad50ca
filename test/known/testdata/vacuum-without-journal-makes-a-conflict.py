"""Work by turns on a SQLite database makes no conflict. A makes one and syncs. B deletes rows and vacuums, with journal_mode=MEMORY. A's version, on which
that was built, stays as a conflict copy, with the deleted rows. With CONTROL=1 the journal is the usual one."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("sqlite3 app.db 'create table t(x); insert into t select randomblob(900) from generate_series(1, 3000)'", a.mount)
    sync(a, b)
    sh(f"sqlite3 app.db 'pragma journal_mode={'delete' if CONTROL else 'memory'}; delete from t where rowid % 2; vacuum'", b.mount)
    sync(b, a)
    names = sorted(os.listdir(a.mount))
    verdict(names != ["app.db"], f"A has {names}")
