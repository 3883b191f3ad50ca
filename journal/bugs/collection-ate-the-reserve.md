# A collection used up the space that was kept for rewrapping

**Symptom.** In a few simulated evictions on completely full disks, a member saw the eviction and never finished
rewrapping.

**Cause.** Writing the log gave up the whole reserve and marked the disk full. That started a collection, which copied
live chunks into the freed space, ran out before it could delete the old pack, and kept both. The rewrap had no room.

**What let it in.** New content checks the reserve, but a collection was let past because it frees space in the end.

**Fix and test.** On a full disk a collection copies a chunk only while the evictions' part of the reserve is held, and
that part is not taken back from under a write that is using it. The simulator's eviction on full disks holds it.
