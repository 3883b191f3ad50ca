"""A has a WAL database on the mount. B unpacks a later copy over it, whose archive has the log before the database. Apart, A does the same with a third.
Every database in the folder must then be sound. With CONTROL=1 the archives have the database first."""

import shutil

from mount_lib import CONTROL, settle, sh, sync, verdict, world

KEEP = "'.dbconfig no_ckpt_on_close on'"
ORDER = "x.db x.db-wal" if CONTROL else "x.db-wal x.db"


def insert(n):
    return f"'insert into t select randomblob(300) from generate_series(1, {n})'"


with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir base; sqlite3 base/x.db 'pragma journal_mode=wal; create table t(x); create index i on t(x)' {insert(10)}", w.root)
    for name, n in (("a", 100), ("b", 200)):
        sh(f"cp -r base {name}.src; cd {name}.src; sqlite3 x.db {insert(n)}; sqlite3 x.db {KEEP} {insert(30)}; tar cf ../{name}.tar {ORDER}", w.root)
    sh("cp ../base/x.db .", a.mount)
    sync(a, b)
    a.stop()
    sh("tar xf ../b.tar", b.mount)
    b.stop(), a.up(mount=True)
    sh("tar xf ../a.tar", a.mount)
    b.up(mount=True)
    settle([a, b]), settle([a, b])
    sh("ls", a.mount)
    copy = shutil.copytree(a.mount, w.root / "copy")
    found = {db.name: " ".join(sh(f"sqlite3 '{db.name}' 'pragma integrity_check(1); select count(*) from t'", copy, check=False).split()) for db in copy.glob("*.db")}
    verdict(any(not said.startswith("ok") for said in found.values()), f"SQLite says {found}")
