# A restored unit is emptied by a join, or lacks a directory on a device that was off

**Found** by a model, on real processes. No release has it. With history off, `rm -r .git` was followed at once by `lockbox restore .git`. When a device then joined, `.git` lost all its files to a conflict copy, on every device.
After the same steps in a marked unit, a device that had been off never showed a subdirectory.

**Cause.** History had let go of the subdirectory's version, while the files were kept until their deletion had synced. So the restore wrote only the files, and sealed that.
A chore then brought back the directory, as it does anywhere, with the stamp that it had last had or with none.

- With an old stamp it passed for a part of an earlier state, so the restored one no longer matched its seal. The joiner refused that, and [copied the empty directories](receiver-copies-a-part-of-a-state.md).
- With none it passed for a change made apart from the founding, and was parked for as long as the basis stood.

The first guess was that this was all of the second fault. It is not: the tested build still lacks the directory with this fix alone. Its script had stopped failing before the fix,
probably with 6627c582, which keeps a deleted unit a unit. A trace of the later build still showed the directory parked as late, until the basis was struck.

**Fix.** A change that puts something into a deleted directory of a unit writes that directory too, under its own stamp and seal. That is done where drafts are stamped, so it holds for every kind of restore and undo.
To stamp the chore's version as a look, and leave it out of the sum, was weighed and not built. The state would still have come without its directory.

**Test.** `TestARestoreInAUnitBringsBackItsDirectoriesInTheSameChange`.

**Left.** A restore by release 0.3.0 would still leave the directory to the chore. In the same steps that release finds nothing to restore, so this has not been seen.
