# A restored home leaves synced commits in a conflict copy of a log (open)

**Found by** the tester of the fixes to databases. 0.2.0 has it too.

**Symptom.** After a backup, a device commits to a log and syncs. It is restored, commits and checkpoints offline, and meets the other. The synced rows are in no database, and no pair is rescued: 12 of 72 pairs of changes.

**Cause,** read from the code and not confirmed. `isFolded` goes by authors, and a restored home is the author of versions that it lacks.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/restored-home-strands-synced-log.py`, expected to fail.
