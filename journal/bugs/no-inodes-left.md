# A disk with no inodes left made the device spin

**Symptom.** Found while testing another fix. With free blocks and no room for a new file, a device retried its rewrite without a pause, reset its links each time,
and did not say that the disk was full.

**Cause.** A spell of being full ended when the reserve could grow, which needs no new file. Its end woke the job that had failed, which began the next spell.

**What let it in.** The tests' full disks ran out of bytes only.

**Fix and tests.** The spell ends only if a file can be made too. `TestDiskWithNoInodesLeftStaysFull`.
