"""B runs 0.2.0. Apart, a program on A commits 100 rows to a WAL database and ends without closing it, while B deletes the database. They meet.
An edit beats a deletion, so some database should have the rows. With CONTROL=1 B is upgraded too."""

import os
import time
from pathlib import Path

from mount_lib import CONTROL, Program, cut, heal, settle, sh, verdict, world

FILL = "for i in range(100): c.execute('insert into t values(randomblob(300))')\n"


def leave(path, code):
    """Runs a program that ends without closing its database."""
    p = Program()
    p(f"c = sqlite3.connect('{path}', isolation_level=None)\n{code}")
    p.end()


def rows(directory):
    """What SQLite says of each database in a directory."""
    names = [n for n in sorted(os.listdir(directory)) if "-wal" not in n and "-shm" not in n]
    query = "select count(*) from t; pragma integrity_check(1)"
    return {n: " ".join(sh(f"sqlite3 '{n}' '{query}'", directory, check=False).split())[:80] for n in names}


with world() as w:
    a, b = w.circle("ab", mount=True)
    b.stop()
    current = w.bin
    if not CONTROL:
        w.bin = Path(os.environ["LOCKBOX_020_BIN"])
    b.spawn("up", "--listen", b.addr, "--no-lan")
    w.bin = current
    sh("mkdir d; sqlite3 d/db 'pragma journal_mode=wal; create table t(x)'; sleep 2", a.mount)
    settle([a, b])
    cut()
    leave(a.mount / "d/db", FILL)
    b.run("rm", "d/db", "--wait", "saved")
    time.sleep(3)
    heal()
    settle([a, b]), time.sleep(2), settle([a, b])
    names, got = sorted(os.listdir(a.mount / "d")), rows(a.mount / "d")
    verdict("100 ok" not in got.values(), f"A has {names}, and the databases {got}")
