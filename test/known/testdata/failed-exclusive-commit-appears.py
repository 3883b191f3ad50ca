"""A commit to a database with exclusive locking fails at its fsync, since the device's disk is full.
It should be in no version once there is room. With CONTROL=1 the locking is normal."""

import os
import sqlite3
import subprocess

from known_lib import *

with world() as w:
    disk = w.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", disk], check=True)
    try:
        a = w.node("a")
        os.symlink(disk, a.home)
        a.run("init", "--name", "a"), a.up(mount=True)
        db = sqlite3.connect(a.mount / "n.db", isolation_level=None)
        db.execute("pragma locking_mode=" + ("normal" if CONTROL else "exclusive"))
        db.executescript("pragma journal_mode=wal; pragma synchronous=full; create table t(v)")
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
        done = 0
        try:
            while True:
                db.execute("insert into t values(randomblob(20000))")
                done += 1
        except sqlite3.OperationalError:
            (disk / "filler").unlink()
        until(lambda: a.attempt("sync", "--wait", "saved").returncode == 0, "the database is saved")
        a.run("get", "n.db", w.root / "copy.db"), db.close()
        (rows,) = sqlite3.connect(w.root / "copy.db").execute("select count(*) from t").fetchone()
        a.stop()
    finally:
        subprocess.run(["umount", "-l", disk], check=True)
    verdict(rows != done, f"{done} commits succeeded, and the version has {rows}")
