"""A deposit whose recipients were all evicted while the hubs ran 0.4.0 reaches no hub that is refilled after their upgrade.

Release 0.4.0 kept only its loose chunks, which no keeper passes on. The emptied hub says that it is ready, and a rescue
that it serves gives the file up. CONTROL=1 upgrades the hubs before the evictions. LOCKBOX_040_BIN names a folder with release 0.4.0.
"""

import os
import shutil
import time
from pathlib import Path

from depot_lib import CONTROL, held, page, until, verdict, world


def upgrade():
    w.bin = new
    for hub in w.hubs:
        hub.stop()
        hub.serve()
        until(lambda: page(hub.port, "healthz")[0] == 200, "an upgraded hub is ready")


def inventoried():
    rescue = laptop.status().get("rescue") or {}
    return rescue.get("works") and rescue.get("inventoried") and not rescue.get("unlisted")


with world() as w:
    new, w.bin = w.bin, Path(os.environ["LOCKBOX_040_BIN"])
    laptop, desktop = w.organised("laptop", "desktop", hubs=3)
    desktop.stop()
    film = os.urandom(40 << 20)
    laptop.put("film", film, "deposited")
    until(inventoried, "a rescue would work")
    until(lambda: all(held(hub.port) >= len(film) for hub in w.hubs), "every hub has the film")
    laptop.lose()
    if CONTROL:
        upgrade()
    for device in "desktop", "laptop":
        w.admin.run("admin", "evict", "ann", device, "--yes")
    time.sleep(3)
    if not CONTROL:
        upgrade()

    emptied = w.hubs[0]
    emptied.stop(kill=True)
    shutil.rmtree(emptied.home)
    w.configure(emptied).serve()
    until(lambda: page(emptied.port, "healthz")[0] == 200, "the emptied hub is ready")
    verdict(held(emptied.port) < len(film), f"the emptied hub is ready, and the hubs hold {[held(hub.port) for hub in w.hubs]} bytes")
