"""A database whose program died in a transaction is put over an older one on the mount by rsync, and then its journal.
No version of it should be damaged. With CONTROL=1 cp brings them."""

from mount_lib import CONTROL, sh, verdict, world

DIE = """sqlite3 n.db 'create table t(v, pad); create index i on t(v);
    insert into t select 0, randomblob(100) from generate_series(1, 2000);
    pragma cache_size=5; begin; update t set v = 9, pad = randomblob(200)' '.shell kill -9 $PPID'
test -s n.db-journal"""

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(DIE, w.root)
    sh(f"sqlite3 {a.mount}/n.db 'create table t(v)'; {'cp' if CONTROL else 'rsync'} n.db n.db-journal {a.mount}", w.root)
    a.run("sync")
    said = []
    for version in a.json("history", "n.db"):
        (w.root / "version").write_bytes(a.run("cat", "n.db", "--version", version["version"]))
        said.append(sh("sqlite3 version 'pragma integrity_check(1)'", w.root, check=False).strip())
    verdict(set(said) != {"ok"}, f"the versions say {said}")
