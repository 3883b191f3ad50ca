"""A local directory is `put` while a program has its WAL database open. The program commits more and closes. It is put again in three ways: the database alone,
the directory with one unrelated name that clashes (put says "the rest is saved"), and the directory after a local rename. The folder's database should be sound.
With CONTROL=1 the same directory is plainly put again."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    got = {}
    for way in ["plain"] if CONTROL else ["alone", "clash", "renamed"]:
        local = w.root / way
        sh(f"mkdir {way}; echo x > {way}/note; sqlite3 {way}/db 'pragma journal_mode=wal; create table t(x)'", w.root)
        p = Program()
        p(f"c = sqlite3.connect('{local}/db', isolation_level=None); c.execute('insert into t values(0)')")
        a.run("put", local, way)
        p("for i in range(100): c.execute('insert into t values(randomblob(300))')\nc.close()")
        p.end()
        if way == "clash":
            sh("rm note; mkdir note", local)
        elif way == "renamed":
            local = local.rename(w.root / "other")
        done = a.attempt("put", *((local / "db", way + "/db") if way == "alone" else (local, way)))
        print(way, (done.stdout + done.stderr).decode().strip())
        sync(a, b)
        got[way] = " ".join(sh("sqlite3 db 'select count(*) from t; pragma integrity_check(1)'", b.mount / way, check=False).split())
    verdict(any(v not in ("101 ok", "1 ok") for v in got.values()), f"SQLite on the other device gives {got}")
