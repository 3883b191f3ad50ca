# A cancelled copy keeps a file held (open)

**Found by** the tester of the fixes to the mount. It came with 67600eac, which ended a leak.

**Symptom.** A program copies a file that its source's rules cover, and deletes the next before closing it. The first stays unsent while the program runs, and `status` counts it.

**Cause,** read from the code and not confirmed. `hold.writing` is cleared only by a save of that name.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/cancelled-copy-holds-picked-file.py`, expected to fail.
