# A device serves a version older than it once had, under a later save (open)

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and 0a78f923 missed it.

**Symptom.** A saves a file twice, and B a third time. A loses the second version, and meets only a cache. It serves the first with exit 0: 20 of 27 runs.

**Cause,** read from the code and not confirmed. `lastWhole` asks `mayHaveServed` only of the current edits, and not of the versions between them and the stand-in.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/old-store-steps-back-under-a-later-save.py`, expected to fail.
