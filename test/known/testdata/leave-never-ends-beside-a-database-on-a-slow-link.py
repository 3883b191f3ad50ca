"""`leave` waits until another member has everything, and refuses later saves (docs/promises.md).

A program commits to a SQLite database faster than the uplink carries it. `leave` neither ends nor refuses a commit.

CONTROL=1 stops the program just before the leave.
"""

# Needs luck.

import sqlite3
import threading

from depot_lib import CONTROL, said, settle, until, verdict, world


def write(path, stop, commits):
    try:
        db = sqlite3.connect(path, isolation_level=None)
        db.executescript("pragma journal_mode=wal; create table t(b)")
        while not stop.wait(0.01):
            db.execute("insert into t values(randomblob(3000))")
            commits.append(1)
        db.close()
    except sqlite3.Error:
        pass


with world() as w:
    a, b = w.personal("a", "b")
    a.stop()
    settle([a.wake(mount=True), b])
    a.run("limit", "--upload", "100kB")
    stop, commits = threading.Event(), []
    writer = threading.Thread(target=write, args=(a.mount / "x.db", stop, commits), daemon=True)
    writer.start()
    until(lambda: len(commits) > 120, "the program commits")
    if CONTROL:
        stop.set()
        writer.join()
    left = a.attempt("leave", "--yes", limit=120)
    stop.set()
    writer.join()
    verdict(left.returncode != 0, f"after {len(commits)} commits, leave gives {said(left)}")
