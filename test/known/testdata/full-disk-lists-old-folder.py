"""While A is off, B saves files and deletes `old`, all synced. A starts on a full disk, with B and C in reach. It may refuse to
list the folder, but may not list it as it was. With CONTROL=1 A's disk has room."""

from disks_lib import *

with world() as w:
    b, c = w.circle("bc")
    a = add(w, "a", b, size="60m")
    a.put("old", b"old", "all")
    a.stop()
    CONTROL or fill(a)
    for i in range(30):
        b.put(f"d/{i}", os.urandom(9000))
    b.run("rm", "old")
    start(a)
    until(lambda: status(a)["peers_online"] == 2, "they meet")
    time.sleep(12)  # A start has stopped waiting by then.
    listing = a.attempt("ls")
    verdict(listing.returncode == 0 and b"old" in listing.stdout and not listing.stderr, f"`ls` gives {said(listing)}")
