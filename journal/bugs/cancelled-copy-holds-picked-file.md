# A cancelled copy keeps a file held

**Found by** the tester of the fixes to the mount. It came with 67600eac, which ended a leak.

**Symptom.** A program copies a file that its source's rules cover, and deletes the next before closing it. The first stays unsent while the program runs, and `status` counts it.

**Cause.** `hold.writing` was cleared only by a save of that name.

**Fix.** The mount also tells the hold of a new file that will never be saved: one that is deleted, replaced or spoiled first, or that it refuses to make. The ten seconds start then.

**Test.** `TestCancelledCopyKeepsNothingHeld`.
