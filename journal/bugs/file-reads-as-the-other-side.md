# A side of a conflict read as the other side's edit

**Found by** the tester of the known limits.

**Symptom.** After a checkpoint, with the holders away, a file read as a version that it did not descend from.

**Cause.** The checkpoint had let go of the headers in between, and a past version whose trail is broken fitted every head.

**Fix.** While a file has several sides, a reader gets an earlier version only with proof of descent. The version is still kept, since it may be all that is left.

**Not covered.** Once the conflict has been settled, nothing shows that there were two sides.

**Cost.** Such a file is `not-here` until its content has come.

**Test.** `TestSideOfAConflictNeverReadsAsTheOtherAfterACheckpoint`.
