"""While B is off, one program on A copies a closed database onto the mount, and later a newer log and then that log's database. Apart, SQLite on B
commits and closes. Once they have met, every database must be sound, and one must have the log's commits. With CONTROL=1 cp makes the first copy."""

import shutil

from mount_lib import CONTROL, settle, sh, sync, verdict, world


def insert(n):
    return f"'insert into t select randomblob(300) from generate_series(1, {n})'"


with world() as w:
    a, b = w.circle("ab", mount=True)
    for name, n in (("p", 100), ("q", 200), ("r", 300)):
        sh(f"mkdir {name}; sqlite3 {name}/x.db 'pragma journal_mode=wal; create table t(x); create index i on t(x)' {insert(n)}", w.root)
    sh(f"sqlite3 r/x.db '.dbconfig no_ckpt_on_close on' {insert(3)}", w.root)
    sh("cp ../p/x.db .", a.mount)
    sync(a, b)
    b.stop()
    sh("cp ../q/x.db .", a.mount) if CONTROL else shutil.copyfile(w.root / "q/x.db", a.mount / "x.db")
    for name in "x.db-wal", "x.db":
        shutil.copyfile(w.root / "r" / name, a.mount / name)
    a.stop(), b.up(mount=True)
    sh(f"sqlite3 x.db {insert(7)}", b.mount)
    a.up(mount=True)
    settle([a, b]), settle([a, b])
    sh("ls", a.mount)
    settle([a, b])
    found = {db.name: " ".join(sh(f"sqlite3 '{db.name}' 'pragma integrity_check(1); select count(*) from t'", b.mount, check=False).split())[:60]
             for db in sorted(b.mount.glob("*.db"))}
    verdict("ok 303" not in found.values() or any(not said.startswith("ok") for said in found.values()), f"SQLite says {found}")
