"""Two devices work by turns on nested units, and one is killed. `verify` then fails on one, though both have the same files.
With CONTROL=1 there is no kill."""

# Needs luck.

from cli_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    exits = []
    for device, script in [
        (b, "mkdir s.app; echo 1 >s.app/x"),
        (b, "mkdir s.app/v; touch s.app/v/.lockboxunit; echo 1 >s.app/v/g; echo 2 >s.app/v/h"),
        (b, "mkdir s.app/v/d; echo 3 >s.app/v/d/f; touch s.app/v/d/.lockboxunit"),
        (b, "cp -r s.app/v k"),
        (a, "echo 4 >>k/g"),
        (b, "echo 5 >k/d/c"),
        (a, "mv k/h k/d/m"),
        (a, None),
        (b, "sed -i 1ix k/g"),
    ]:
        if script:
            do(script, device.mount)
        elif not CONTROL:
            device.stop(kill=True), attempt(f"umount -l {device.mount}"), device.up(True)
        settle([a, b])
        exits += [d.attempt("verify").returncode for d in (a, b)]
    verdict(any(exits) and a.folder() == b.folder(), f"verify exits {exits}")
