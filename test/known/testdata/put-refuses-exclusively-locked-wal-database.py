"""`put` refuses a WAL database that SQLite before 3.50.2 has open with exclusive locking, after a large rollback to a savepoint.
With CONTROL=1 the locking is normal."""

# Needs luck.

import hashlib, sqlite3
from cli_lib import *


def add(tag, count):
    db.executemany("insert into t values (?, ?)", ((hashlib.md5(f"{tag}{i}".encode()).hexdigest(), "x" * 1000) for i in range(count)))


with world() as w:
    a, b = w.circle("ab")
    db = sqlite3.connect("notes.db", isolation_level=None)
    db.executescript(f"pragma locking_mode={'normal' if CONTROL else 'exclusive'}; pragma journal_mode=wal; pragma wal_autocheckpoint=0")
    db.executescript("create table t(key text unique, value); begin; savepoint import")
    add("dropped", 30000)
    db.execute("rollback to import")
    add("kept", 300)
    db.execute("commit")
    done = a.attempt("put", "notes.db", "notes.db")
    verdict(done.returncode, said(done))
