# A commit that succeeded during `leave` was on no member

**Found by** a model testing recorded histories in 0.3.0.

**Symptom.** `leave` exited 0, and about one time in five the last commit was only in the home that had left. Appends to an open file were lost in the same way.

**Cause.** `leave` saved the open files once, at its start. Later writes succeeded into drafts, which no other device gets.

**Fix.** Once the device could leave, the mount refuses writes with `EROFS`, and the open files are saved and handed over. So every write that has succeeded is in a version before the leave is recorded. Failing the `fsync` alone would not have covered unsynced commits.

**Cost.** If a `leave` fails after that point, programs may have had writes refused meanwhile.

**Test.** `TestLeaveHandsOverEveryWriteThatSucceeded`. Its unsynced commits and appends fail without the fix. The synced case is a race.
