# Full disk keeps no watermark (rank 2)

**Open. Found by** the tester of the fixes to copies and catching up. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/full-disk-keeps-no-watermark.py) shows it.

D5. A deletion is synced while the disk is full, and the store is then lost. A stale member ends the refill, the file is back, and status says safe.
Cause: `watermark.save` drops ENOSPC, and does not use the reserve.
For users: do not delete `store/` to make room, unless every member is online.
