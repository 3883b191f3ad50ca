"""An upgraded device saves a bundle by swapping in a copy. A connected device of 0.3.0 then does the same, and the
directory that it has deleted comes back. With CONTROL=1 both are upgraded. LOCKBOX_030_BIN names a folder with 0.3.0."""

import os
import time
from pathlib import Path

from known_lib import CONTROL, NEW, meet, verdict, world

with world() as w:
    (a,) = w.circle("a", mount=True)
    w.release = NEW if CONTROL else Path(os.environ["LOCKBOX_030_BIN"])
    b = w.join("b", a, mount=True).member()
    a.shell("mkdir x.app; for i in $(seq 30); do mkdir x.app/$i; echo $i >x.app/$i/f; done")
    for turn, d in enumerate([a, b] * 4):
        d.shell(f"cp -r x.app t; echo new >t/z{turn}; mv x.app old{turn}; mv t x.app; rm -r old{turn}")
        meet(w, a, b), time.sleep(1), meet(w, a, b)
    verdict(os.listdir(a.mount) != ["x.app"], str(os.listdir(a.mount)))
