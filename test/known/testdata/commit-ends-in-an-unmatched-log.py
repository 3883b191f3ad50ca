"""A commit to a SQLite database in the mount is in that database, or in one of its conflict copies (docs/reference/mount.md).

On each of three devices a program opens one WAL database, commits and closes it, over and over. Another reads the file, as a backup
does, and runs `sync`. Programs and devices are paused for up to 0.3 s. About one commit in 300 is then in no copy of the
database. Its log is kept as `w.db-wal.unmatched-...`, which SQLite does not read. This is a race, so one pass proves little.

CONTROL=1 has only one device write.
"""

# Needs luck.

import os
import random
import signal
import sqlite3
import subprocess
import sys
import time

from depot_lib import CONTROL, need, settle, verdict, world

WRITER = """
import random, sqlite3, sys, time
end, i = time.time() + 100, 0
while time.time() < end:
    i += 1
    token, db = sys.argv[2] + str(i), None
    try:
        db = sqlite3.connect(f"file:{sys.argv[1]}?mode=rw", uri=True, isolation_level=None)
        db.execute("pragma cache_size=2")
        db.execute("begin immediate")
        for _ in range(2):
            db.execute("insert into t values(?, randomblob(?))", (token, random.choice([10, 10, 3000, 20000])))
            time.sleep(random.random() * 0.03)
        db.execute("commit")
        print(token, flush=True)
    except sqlite3.Error:
        pass
    if db:
        db.close()
    time.sleep(random.random() * 0.15)
"""

with world() as w:
    devices = w.circle("abc", mount=True)
    db = sqlite3.connect(devices[0].mount / "w.db")
    db.executescript("pragma journal_mode=wal; create table t(token, pad)")
    db.close()
    settle(devices)
    writers = [
        subprocess.Popen([sys.executable, "-c", WRITER, d.mount / "w.db", d.name], stdout=subprocess.PIPE, text=True)
        for d in (devices[:1] if CONTROL else devices)
    ]
    while writers[0].poll() is None:
        paused = random.choice([random.choice(devices).process, *writers])
        paused.send_signal(signal.SIGSTOP)
        time.sleep(random.random() * 0.3)
        paused.send_signal(signal.SIGCONT)
        for d in devices:
            try:
                (d.mount / "w.db").read_bytes()
            except OSError:
                pass
            d.attempt("sync", "--timeout", "1s")
    committed = {token for p in writers for token in p.communicate()[0].split()}
    need(len(committed) > 100, "the writers commit")
    time.sleep(3)
    settle(devices)

    missing, names, unreadable = set(committed), os.listdir(devices[0].mount), 0
    for name in names:
        if name.endswith(".db"):
            (copy := w.root / "copy.db").write_bytes((devices[0].mount / name).read_bytes())
            db = sqlite3.connect(f"file:{copy}?immutable=1", uri=True)
            try:
                missing -= {token for token, in db.execute("select token from t")}
            except sqlite3.Error:
                unreadable += 1
            db.close()
    logs = sum("unmatched" in name for name in names)
    verdict(missing, f"{len(missing)} of {len(committed)} commits are in no copy; {logs} logs are unmatched, {unreadable} copies unreadable")
