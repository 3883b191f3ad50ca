"""A name that Jane gave up under 0.3.0 still takes its next bearer along when she leaves, after the upgrade.

Promised: a former name under which someone was not enrolled "is freed while they are active" (docs/reference/directory.md).

It builds 0.3.0 from the checkout's history, unless LOCKBOX_030_BIN names a folder with it.
With CONTROL=1 the directory sends Jane again after the upgrade."""

import os
from pathlib import Path

from connectors_lib import CONTROL, Company, opens, sh, verdict, world

SMITH, JONES = "j.smith@example.com", "j.jones@example.com"

with world() as w:
    new, w.bin = w.bin, Path(os.environ.get("LOCKBOX_030_BIN", w.root / "old"))
    if not w.bin.exists():
        sh(f"mkdir {w.bin} && git archive 51f15d88 | tar xC {w.bin} && cd {w.bin} && go build ./cmd/lockbox", Path.cwd())
    co = Company(w, policy=True)
    co.serve()
    jane = co.provision(SMITH, "id-jane")
    co.change(jane, userName=JONES)
    co.admin.stop()
    co.hubs[0].stop()
    w.bin = new
    co.start(co.hubs[0])
    co.ready()
    co.serve()
    if CONTROL:
        co.change(jane, userName=JONES)
    (johns,) = co.person(SMITH, "johns-laptop")
    johns.stop()
    print("POST John:", co.create(SMITH, "id-john")[0])
    co.change(jane, active=False)
    opened = opens(johns)[0]
    verdict(not opened, f"after Jane's deactivation, John's laptop opens: {opened}")
