"""A file is saved through the API, as `put` does. Once that has answered, `stat` on the same device's mount must give the new size. With CONTROL=1 a `sync` comes in between."""

# Needs luck.

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    for size in range(1, 1001):
        need(a.api("PUT", "files/file?wait=saved", b"x" * size)[0] == 200, "the file is saved")
        need(not CONTROL or a.api("POST", "sync?wait=saved")[0] == 200, "the sync ends")
        if (shown := os.stat(a.mount / "file").st_size) != size:
            break
    verdict(shown != size, f"after a save of {size} bytes, stat gives {shown}")
