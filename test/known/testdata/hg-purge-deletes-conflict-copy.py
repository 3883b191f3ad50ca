"""Two devices commit apart, and the other side's repository becomes a conflict copy in the working tree. `hg purge` must not delete it.
With CONTROL=1 nothing is purged."""

from mount_lib import *

HG = "export HGUSER=u HGRCPATH= HGPLAIN=1; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(HG + "hg init r; cd r; touch f; hg commit -qAm first", a.mount)
    sync(a, b)
    cut()
    for device in a, b:
        sh(HG + f"touch {device.name}; hg commit -qAm {device.name}", device.mount / "r")
    heal()
    settle([a, b])
    sync(a, b)
    if not CONTROL:
        sh(HG + "hg purge --no-confirm", a.mount / "r")
    kept = sh(HG + 'for r in . .hg?*; do hg -R "$r" log -T "{desc} "; done 2> /dev/null', a.mount / "r", check=False).split()
    verdict(not {"a", "b"} <= set(kept), f"the repositories have the commits {kept}")
