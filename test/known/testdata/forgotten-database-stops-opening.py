"""History is off. A laptop's home is backed up, and a database is then changed there and synced. The home is restored, and offline a program commits
to the database's log. Once the devices have met, the desk must open the database. With CONTROL=1 history is on."""

import os
import time

from mount_lib import CONTROL, settle, sh, until, verdict, world

FLAGS = () if CONTROL else ("--history-days", "0")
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
    sh(f"sqlite3 x.db 'pragma journal_mode=wal; create table t(x, y)' {insert(1, 150)}", laptop.mount)
    settle([desk, laptop])
    laptop.stop()
    sh("cp -a b backup", w.root)
    up(laptop, *FLAGS)
    settle([desk, laptop])
    sh(f"sqlite3 x.db {insert(151, 200)}", laptop.mount)
    settle([desk, laptop])
    laptop.stop(), desk.stop()
    sh("rm -r b; mv backup b", w.root)
    up(laptop, *FLAGS)
    sh(f"sqlite3 x.db {KEEP} {insert(201, 250)}", laptop.mount)
    up(desk)
    settle([desk, laptop]), settle([desk, laptop])
    for _ in range(3):
        time.sleep(2)
        names = sorted(os.listdir(desk.mount))
        found = sh("sqlite3 x.db 'select count(*) from t'", desk.mount, check=False).strip()
        if found.isdigit():
            break
    print(names, sh("head -c1 x.db-wal | wc -c", desk.mount, check=False))
    verdict(not found.isdigit(), f"the desk's x.db gives {found!r}")
