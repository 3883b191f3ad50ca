"""A program commits to a SQLite database with a write-ahead log and `locking_mode=EXCLUSIVE`, and keeps it open. Its device is killed.
B changes the database, and A starts again. Every database must pass `integrity_check`, and one must have A's 50 rows.
With CONTROL=1 the locking mode is the usual one."""

# Needs luck.

import shutil
import sqlite3
import time
from contextlib import closing

from mount_lib import CONTROL, Program, settle, sh, verdict, world


def check(db):
    try:
        with closing(sqlite3.connect(db)) as c:
            return c.execute("pragma integrity_check(1)").fetchone()[0], c.execute("select count(*) from t where length(x) = 3000").fetchone()[0]
    except sqlite3.Error as e:
        return str(e), 0


with world() as w:
    a, b = w.circle("ab", mount=True)
    p = Program()
    p(f"c = sqlite3.connect('{a.mount}/app.db', isolation_level=None)")
    p(f"c.executescript('pragma locking_mode={'normal' if CONTROL else 'exclusive'}; pragma journal_mode=wal')")
    p("c.executescript('pragma synchronous=normal; pragma wal_autocheckpoint=20; create table t(x)')")
    for _ in range(2):
        p("[c.execute('insert into t values(randomblob(3000))') for _ in range(25)]")
        time.sleep(11)
    a.stop(kill=True), p.end()
    sh(f"umount -l {a.mount}", "/", check=False)
    sh("sqlite3 app.db 'insert into t values(1)'", b.mount)
    a.up(mount=True)
    time.sleep(5)
    settle([a, b])
    copy = shutil.copytree(a.mount, w.root / "copy")
    names = sorted(f.name for f in copy.iterdir())
    found = {db.name: check(db) for db in copy.glob("*.db")}
    verdict(any(state != "ok" for state, _ in found.values()) or ("ok", 50) not in found.values(), f"A has {names}, and SQLite says {found}")
