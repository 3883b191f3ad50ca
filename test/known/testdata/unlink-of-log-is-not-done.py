"""A's program has left a commit in `x.db-wal`. A program on B reads the database, and with its connection still open deletes the log, then the database,
then their directory. Each call must succeed, or say that it has not. With CONTROL=1 it closes its connection first."""

from mount_lib import CONTROL, Program, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d; sqlite3 d/x.db 'pragma journal_mode=wal; create table t(x)'; sqlite3 d/x.db '.dbconfig no_ckpt_on_close on' 'insert into t values(1)'", a.mount)
    sync(a, b)
    p = Program()
    p(f"d = '{b.mount}/d'; c = sqlite3.connect(d + '/x.db'); c.execute('select * from t').fetchall()")
    CONTROL and p("c.close()")
    p("[os.remove(d + '/' + name) for name in sorted(os.listdir(d), reverse=True)]")
    p("c.close()")
    left = p("out = os.listdir(d)")
    _, said = p.attempt("os.rmdir(d)")
    p.end()
    verdict(bool(left), f"every unlink succeeded, the directory has {left}, and rmdir says {said}")
