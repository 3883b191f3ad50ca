"""A laptop's home is backed up. A program then leaves 50 rows in a database's log, which is synced. The home is restored, and offline the program
commits other rows, checkpoints, and leaves its log again. Once the devices have met and listed, some database must have the 50 synced rows.
With CONTROL=1 the desk makes the synced commit."""

import os
import time

from mount_lib import CONTROL, settle, sh, until, verdict, world

KEEP = "'.dbconfig no_ckpt_on_close on'"


def insert(first, last):
    return f"'insert into t select value, randomblob(500) from generate_series({first}, {last})'"


def up(d, *flags):
    d.spawn("up", "--listen", d.addr, "--no-lan", "--mount", d.mount, *flags)
    until(lambda: d.attempt("status").returncode == 0 and os.path.ismount(d.mount), f"{d.name} starts", 40)


with world() as w:
    desk, laptop = w.circle("ab", mount=True)
    sh(f"sqlite3 x.db 'pragma journal_mode=wal; create table t(x, y)' {insert(1, 200)}", laptop.mount)
    settle([desk, laptop])
    laptop.stop()
    sh("cp -a b backup", w.root)
    up(laptop)
    settle([desk, laptop])
    sh(f"sqlite3 x.db {KEEP} {insert(1001, 1050)}", (desk if CONTROL else laptop).mount)
    settle([desk, laptop])
    laptop.stop(), desk.stop()
    sh("rm -r b; mv backup b", w.root)
    up(laptop)
    sh(f"sqlite3 x.db {KEEP} {insert(2001, 2050)} 'pragma wal_checkpoint'", laptop.mount)
    up(desk)
    for d in (desk, laptop, desk):
        settle([desk, laptop])
        os.listdir(d.mount)
        time.sleep(1)
    print(sorted(os.listdir(desk.mount)))
    query = "select count(*) from t where x between 1001 and 1050"
    found = {p.name: sh(f"sqlite3 '{p}' '{query}'", "/").strip() for p in desk.mount.glob("*.db")}
    verdict("50" not in found.values(), f"of the 50 synced rows, the databases have {found}")
