"""A stolen laptop overwrites the plain file `travel-journal`, and the owner then saves `travel` with 512 bytes. Undoing the laptop must bring the first back. With CONTROL=1 it has 513."""

from mount_lib import *

with world() as w:
    desk, laptop, other = w.circle("dlo")
    desk.put("travel", b"plans")
    desk.put("travel-journal", b"notes")
    sync(desk, laptop)
    laptop.put("travel-journal", b"junk", "all")
    laptop.stop()
    desk.put("travel", b"x" * (513 if CONTROL else 512))
    desk.run("evict", "l", "--yes")
    undo = desk.attempt("restore", "--device", "l", "--since", "1h")
    now = desk.run("cat", "travel-journal")
    verdict(now != b"notes", f"the undo exits {undo.returncode} with {undo.stdout + undo.stderr}, and the file has {now}")
