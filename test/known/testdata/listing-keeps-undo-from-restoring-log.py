"""A database's last commit is in its log. B overwrites the database, A lists the directory on its mount, and then undoes B's changes.
The database must have that commit again. With CONTROL=1 A does not list it."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d; sqlite3 d/x.db 'pragma journal_mode=wal; create table t(k)'", a.mount)
    sh("sqlite3 d/x.db '.dbconfig no_ckpt_on_close on' 'insert into t values(42)'", a.mount)
    sync(a, b)
    time.sleep(1.2)
    since = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(1.2)
    b.put("d/x.db", os.urandom(8192), "all")
    CONTROL or sh("ls -l d", a.mount)
    said = a.run("restore", "--device", "b", "--since", since).decode()
    sync(a, b)
    names, rows = sorted(os.listdir(a.mount / "d")), sh("sqlite3 d/x.db 'select k from t'", a.mount).split()
    verdict(rows != ["42"], f"the undo says {said!r}, x.db has the rows {rows}, and the directory has {names}")
