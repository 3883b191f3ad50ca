"""A laptop runs 0.2.0. After a backup of its home it rewrites a database, which is synced. The home is restored, and offline a program leaves commits
in the database's log. Once the devices have met, the desk's database must be sound. With CONTROL=1 the laptop is upgraded too."""

import os
from pathlib import Path

from mount_lib import CONTROL, settle, sh, until, verdict, world


def up(d, old=False):
    current = w.bin
    if old and not CONTROL:
        w.bin = Path(os.environ["LOCKBOX_020_BIN"])
    d.spawn("up", "--listen", d.addr, "--no-lan", "--mount", d.mount)
    w.bin = current
    until(lambda: d.attempt("status").returncode == 0 and os.path.ismount(d.mount), f"{d.name} starts", 40)


with world() as w:
    desk, laptop = w.circle("ab", mount=True)
    sh("sqlite3 x.db 'pragma journal_mode=wal; create table t(x, y); create index i on t(x)' "
       "'insert into t select value, randomblob(500) from generate_series(1, 200)'", laptop.mount)
    settle([desk, laptop])
    laptop.stop()
    sh("cp -a b backup", w.root)
    up(laptop, old=True)
    settle([desk, laptop])
    sh("sqlite3 x.db 'delete from t where x > 50; vacuum'", laptop.mount)
    settle([desk, laptop])
    laptop.stop(), desk.stop()
    sh("rm -r b; mv backup b", w.root)
    up(laptop, old=True)
    sh("sqlite3 x.db '.dbconfig no_ckpt_on_close on' 'insert into t select value, randomblob(500) from generate_series(201, 250)'", laptop.mount)
    up(desk)
    settle([desk, laptop]), settle([desk, laptop])
    found = sh("sqlite3 x.db 'pragma integrity_check(1)'", desk.mount, check=False).strip()
    verdict(found != "ok", f"the desk's x.db says {found[-80:]!r}")
