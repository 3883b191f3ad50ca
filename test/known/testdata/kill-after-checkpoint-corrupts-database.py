"""Programs with synchronous=OFF commit to their databases' logs, and a few seconds later checkpoint and commit again. The device is then killed and started.
Every database must be sound. With CONTROL=1 they have synchronous=NORMAL."""

import time

from mount_lib import CONTROL, Program, settle, sh, verdict, world

MORE = "insert into t select x + (select max(x) from t), randomblob(700) from t where x <= 20"
NAMES = [f"{i}.db" for i in range(14)]

with world() as w:
    a, b = w.circle("ab", mount=True)
    for name in NAMES:
        sh(f"sqlite3 {name} 'pragma journal_mode=wal; create table t(x, y); create index i on t(x)' "
           "'insert into t select value, randomblob(700) from generate_series(1, 100)'", a.mount)
    settle([a, b])
    p = Program()
    try:
        p("c = {}")
        for name in NAMES:  # Each is at another point of the mount's five seconds.
            p(f"c['{name}'] = d = sqlite3.connect('{a.mount / name}', isolation_level=None); d.execute('pragma synchronous={int(CONTROL)}')")
            p(f"d.execute({MORE!r})")
            time.sleep(0.5)
        for name in NAMES:
            p(f"c['{name}'].executescript({f'{MORE}; pragma wal_checkpoint; {MORE}'!r})")
        time.sleep(1.5)
        a.stop(kill=True)
    finally:
        p.end()
    sh(f"umount -l {a.mount}", "/", check=False)
    a.up(True)
    settle([a, b])
    found = {name: sh(f"sqlite3 {name} 'pragma integrity_check(1)'", b.mount, check=False).strip()[-60:] for name in NAMES}
    bad = {name: text for name, text in found.items() if text != "ok"}
    verdict(bool(bad), f"on the other device, {len(bad)} of {len(NAMES)} databases are damaged: {bad}")
