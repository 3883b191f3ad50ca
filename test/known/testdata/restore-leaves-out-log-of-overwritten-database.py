"""A database's last commit is in its log. Another database is copied over it, and the log is deleted. `restore` of the database
must bring that commit back. With CONTROL=1 the log is then restored by name."""

from mount_lib import CONTROL, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("sqlite3 other.db 'pragma journal_mode=wal; create table u(k); create table v(k)'", w.root)
    sh("sqlite3 n.db 'pragma journal_mode=wal; create table t(k)'", a.mount)
    sh("sqlite3 n.db '.dbconfig no_ckpt_on_close on' 'insert into t values(42)'", a.mount)
    sync(a, b)
    sh("cp ../other.db n.db; rm n.db-wal", a.mount)
    sync(a, b)
    said = a.run("restore", "n.db").decode()
    if CONTROL:
        a.run("restore", "n.db-wal")
    sync(a, b)
    rows = sh("sqlite3 n.db 'select k from t'", b.mount).split()
    verdict(rows != ["42"], f"restore says {said!r}, and the database has the rows {rows}")
