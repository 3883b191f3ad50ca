"""The root admin's home is backed up right after `admin init`, as the manual says, by a tool that keeps files and no
empty directories (an object store, git, `zip -D`). The restored home must evict. CONTROL=1 restores with `cp -a`."""

from hubs_lib import *

with org() as w:
    admin = w.found(3)
    backup = admin.backup()
    desktop, laptop = w.person("ann", "desktop", "laptop")
    shutil.rmtree(admin.home)
    sh("rsync", "-a", *([] if CONTROL else ["--prune-empty-dirs"]), f"{backup}/", admin.home)
    need(admin.attempt("admin", "devices").returncode == 0, "the restored home lists devices")
    r = show("evict", admin.attempt("admin", "evict", "ann", "laptop", "--yes"))
    show("refill", admin.attempt("admin", "refill"))
    verdict(r.returncode != 0, f"evict exited {r.returncode}")
