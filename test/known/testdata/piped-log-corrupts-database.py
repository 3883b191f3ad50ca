"""A has a local WAL database with one commit in its log, and has put the database. B commits 100 rows to its own copy, closes it and puts it.
Once that has arrived, A saves its log with `put -`. The folder's database must then be sound, and be one side's. With CONTROL=1 the log is put by its name."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab")
    sh("mkdir one; sqlite3 one/db 'pragma journal_mode=wal; create table t(x)'", w.root)
    a.run("put", w.root / "one", "d")
    sync(a, b)
    b.run("get", "d", w.root / "two")
    p = Program()
    p(f"c = sqlite3.connect('{w.root}/one/db', isolation_level=None); c.execute('insert into t values(0)')")
    p(f"d = sqlite3.connect('{w.root}/two/db', isolation_level=None)\nfor i in range(100): d.execute('insert into t values(randomblob(300))')\nd.close()")
    p.end()
    b.run("put", w.root / "two", "d")
    sync(b, a)
    log = w.root / "one/db-wal"
    a.run("put", log if CONTROL else "-", "d/db-wal", "--wait", "saved", data=log.read_bytes())
    settle([a, b]), settle([a, b])
    a.run("get", "d", w.root / "fresh")
    got = " ".join(sh("sqlite3 db 'select count(*) from t; pragma integrity_check(1)'", w.root / "fresh", check=False).split())
    verdict(got not in ("1 ok", "100 ok"), f"SQLite gives {got!r}")
