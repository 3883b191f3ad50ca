"""An archive has `z.log`, and `a` as a hard link to it. Its rules cover `*.log`. After it is unpacked twice, B must still have `a`.
With CONTROL=1 `a` is a file of its own."""

import os

from mount_lib import CONTROL, need, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir p; cd p; echo text > z.log; {'cp' if CONTROL else 'ln'} z.log a; echo '*.log' > .lockboxignore", w.root)
    sh("tar cf p.tar --no-recursion p p/z.log p/a p/.lockboxignore", w.root)
    sh(f"tar xf {w.root}/p.tar", a.mount, check=False)
    sync(a, b)
    need("a" in os.listdir(b.mount / "p"), "the first run did not send a")
    said = sh(f"tar xf {w.root}/p.tar", a.mount, check=False)
    sync(a, b)
    names = sorted(os.listdir(b.mount / "p"))
    verdict("a" not in names, f"B has {names}, and tar said {said[:90]!r}")
