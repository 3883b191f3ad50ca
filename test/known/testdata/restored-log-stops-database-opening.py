"""A laptop's home is backed up while a database has a log. The database is then only read there, which folds the log in, and that is synced. The home is
restored, and offline a program commits to the log. Once the devices have met, the desk, which keeps no history, must open the database.
With CACHE=1 the desk keeps history and has a small cache. With CONTROL=1 nothing reads the database."""

import os
import time

from mount_lib import CONTROL, settle, sh, until, verdict, world

FLAGS = ("--cache-size", "1") if os.environ.get("CACHE") else ("--history-days", "0")
KEEP = "'.dbconfig no_ckpt_on_close on'"


def insert(first, last):
    return f"'insert into t select value, randomblob(500) from generate_series({first}, {last})'"


def up(d, *flags):
    d.spawn("up", "--listen", d.addr, "--no-lan", "--mount", d.mount, *flags)
    until(lambda: d.attempt("status").returncode == 0 and os.path.ismount(d.mount), f"{d.name} starts", 40)


with world() as w:
    desk, laptop = w.circle("ab", mount=True)
    desk.stop()
    up(desk, *FLAGS)
    sh(f"sqlite3 x.db 'pragma journal_mode=wal; create table t(x, y)' {insert(1, 150)}; sqlite3 x.db {KEEP} {insert(151, 200)}", laptop.mount)
    settle([desk, laptop])
    laptop.stop()
    sh("cp -a b backup", w.root)
    up(laptop, *([] if os.environ.get("CACHE") else FLAGS))
    settle([desk, laptop])
    CONTROL or sh("sqlite3 x.db 'select count(*) from t'", laptop.mount)
    settle([desk, laptop])
    laptop.stop(), desk.stop()
    sh("rm -r b; mv backup b", w.root)
    up(laptop, *([] if os.environ.get("CACHE") else FLAGS))
    sh(f"sqlite3 x.db {KEEP} {insert(201, 250)}", laptop.mount)
    up(desk)
    settle([desk, laptop]), settle([desk, laptop])
    for _ in range(10):
        time.sleep(2)
        names = sorted(os.listdir(desk.mount))
        found = sh("sqlite3 x.db 'select count(*) from t'", desk.mount, check=False).strip()
        if found.isdigit():
            break
    print(names, sh("head -c1 x.db-wal | wc -c", desk.mount, check=False))
    print("the laptop gives", sh("sqlite3 x.db 'select count(*) from t'", laptop.mount, check=False))
    verdict(not found.isdigit(), f"the desk's x.db gives {found!r}")
