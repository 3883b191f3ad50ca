"""History is off. A laptop has 200 synced rows in a database, and offline commits 10 more to its log. It is evicted, the desk changes the database,
and the laptop joins again. Some database must have the 10 rows. With CONTROL=1 the desk changes nothing."""

import os
import time

from mount_lib import CONTROL, settle, sh, sync, until, verdict, world


def up(d):
    d.spawn("up", "--listen", d.addr, "--no-lan", "--mount", d.mount, "--history-days", "0")
    until(lambda: d.attempt("status").returncode == 0 and os.path.ismount(d.mount), f"{d.name} starts", 40)
    return d


def insert(first, last):
    return f"'insert into t select value, randomblob(500) from generate_series({first}, {last})'"


with world() as w:
    desk, laptop = w.circle("ab", mount=True)
    for d in (desk, laptop):
        d.stop()
        up(d)
    sh(f"mkdir d; sqlite3 d/x.db 'pragma journal_mode=wal; create table t(x, y)' {insert(1, 200)}", laptop.mount)
    sync(laptop, desk)
    desk.stop()
    sh(f"sqlite3 d/x.db '.dbconfig no_ckpt_on_close on' {insert(201, 210)}", laptop.mount)
    laptop.stop()
    up(desk).run("evict", "b", "--yes")
    CONTROL or sh(f"sqlite3 d/x.db {insert(500, 510)}", desk.mount)
    time.sleep(3)
    laptop.run("join", desk.json("invite")["code"], "--name", "b")
    up(laptop)
    time.sleep(3)
    settle([desk, laptop])
    for d in (laptop, desk, laptop):
        sync(laptop, desk)
        os.listdir(d.mount / "d")
        time.sleep(1)
    print(sorted(os.listdir(laptop.mount / "d")))
    query = "select count(*) from t where x between 201 and 210"
    found = {p.name: sh(f"sqlite3 '{p}' '{query}'", "/").strip() for p in (laptop.mount / "d").glob("*.db")}
    verdict("10" not in found.values(), f"of the 10 rows, the databases have {found}")
