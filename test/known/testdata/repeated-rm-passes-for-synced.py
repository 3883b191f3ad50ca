"""The only other member is off. `rm -f` exits 3, since the deletion has one copy. Run again, it must not exit 0 while that is so. With CONTROL=1 the command is `mkdir -p`."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put("file", b"text")
    b.stop()
    command = ("mkdir", "-p", "new") if CONTROL else ("rm", "-f", "file")
    first, second = (a.attempt(*command, "--timeout", "2s").returncode for _ in range(2))
    need(first == 3, f"the first run exits 3, and not {first}")
    verdict(second == 0, f"the second run exits {second}")
