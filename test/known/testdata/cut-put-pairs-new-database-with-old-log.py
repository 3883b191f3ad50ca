"""A directory with a WAL database and its log, both at rest, is `put`. The database is used some more, and the directory is `put` again, over a slow link. A is lost three seconds later.
B should have the database as it was at the first `put` or at the second.
With CONTROL=1 A is lost only after the second `put` is synced."""

from mount_lib import *

USE = """import sqlite3,os
c=sqlite3.connect('db',isolation_level=None); c.executescript('pragma journal_mode=wal; create table if not exists t(x); pragma wal_checkpoint(truncate)')
for i in range(%d): c.execute('insert into t values(randomblob(300))')
c.execute('pragma wal_checkpoint(truncate)'); c.execute('insert into t values(randomblob(%d))'); os._exit(0)"""

with world() as w:
    a, b = w.circle("ab", mount=True)
    local = w.root / "local"
    local.mkdir()
    subprocess.run([sys.executable, "-c", USE % (1, 1)], cwd=local, check=True)
    a.run("put", local, "p")
    a.stop()
    a.spawn("up", "--listen", a.addr, "--no-lan", "--upload-limit", "200kB")
    until(lambda: a.attempt("status").returncode == 0, "A starts", 20)
    settle([a, b])
    subprocess.run([sys.executable, "-c", USE % (100, 3_000_000)], cwd=local, check=True)
    a.run("put", local, "p", "--wait", "synced" if CONTROL else "saved")
    time.sleep(3)
    a.stop(kill=True)
    got = sh("sqlite3 db 'select count(*) from t; pragma integrity_check(1)'", b.mount / "p", check=False).split()
    verdict(got not in (["2", "ok"], ["103", "ok"]), f"the database had 2 rows and then 103, and B gets {got}")
