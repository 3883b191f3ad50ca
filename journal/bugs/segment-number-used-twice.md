# A new save inherited the holders of a segment that was gone

**Symptom.** Found by reading. A device that had lost its newest segment saved a file with no peer in reach, and was killed within 15 s. The next run counted that file as synced, and would have let the device leave with the only copy. Meeting the supposed holder corrected the count.

**Cause.** The holders file names records by segment and offset, and relied on no segment number being used twice. But a store numbers on from the highest file that it finds, so the new segment took the lost one's number, and its records the old ones' holders.

**What let it in.** The rule held within a run, and nothing enforced it across runs. The simulator loses whole disks, all packs or single bits, but never one segment.

**Fix and test.** Loading the holders moves the numbering past every segment that they name. `TestCopiesOfALostSegmentAreNotCreditedToTheNext`.
