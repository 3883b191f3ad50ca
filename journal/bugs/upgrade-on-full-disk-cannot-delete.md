# A device that was upgraded on a full disk could delete nothing

**Found by** the tester of the fixes to copies.

**Symptom.** After an upgrade from 0.2.0 on a full disk, every `rm` failed with ENOSPC.

**Cause.** A start works out the evictions' part of the reserve afresh, with room to grow, though a full disk does not let the reserve grow to match. That left deletions 7 KB, and the first watermark took those. There was no room to move a chunk out of a pack either. The watermark was the first suspect, but it only took the last of it.

**Fix.** The evictions' part has room for two segments, and a rewrap needs one at a time. Until the reserve has had its full size in a run, deletions and moves may use up to 184 KiB of it, as long as the log and one rewrap keep their room. A write that fails gives back what it took.

A first try left 100 KB, and failed one run in three: a chunk did not fit, and the index took the room that had been given up for it.

**Cost.** In such a run a rewrap has less to spare if another program takes what is given up. Such a program can still use up the deletions' part.

**Test.** `TestReserveThatCannotGrowStillTakesDeletions`.
