"""`restore DIR` takes back the last deletion there, and each further run goes back one more. An upgrade keeps history.

Under 0.2.1 a directory has a SQLite database with a write-ahead log, and a report, which is deleted. After the upgrade,
`restore DIR` takes the upgrade's removal of the log for the last deletion. It brings the log back, folds and removes it again,
and says "Restored". Every further run does the same, so the report never comes back.

CONTROL=1 closes the database first, so that it has no log.
"""

# Needs luck.

from operator_lib import *

WRITE = (
    "import sqlite3,os,sys;c=sqlite3.connect(sys.argv[1],isolation_level=None)\n"
    "c.executescript('pragma journal_mode=wal; create table t(x); insert into t values(1)')\n"
) + ("c.close()" if CONTROL else "os._exit(0)")

with world(V021) as w:
    a, b = w.circle("ab", mount=True)
    local = w.root / "work"
    sh(f"mkdir {local}; echo report > {local}/report.txt")
    sp.run([sys.executable, "-c", WRITE, local / "app.db"], check=True)
    sh(f"cp -r {local} .", a.mount)
    level([a, b])
    a.run("rm", "work/report.txt")
    level([a, b])
    time.sleep(11)  # Deletions within ten seconds count as one.
    upgrade(a)
    upgrade(b)
    level([a, b])
    for _ in range(6):
        done = a.attempt("restore", "work")
        print(said(done))
        if "work/report.txt" in a.paths():
            break
    verdict("work/report.txt" not in a.paths(), f"the folder has {a.paths()} after `restore work`, whose last run gave {said(done)}")
