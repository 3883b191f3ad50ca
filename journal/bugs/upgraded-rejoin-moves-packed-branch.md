# A device that joined again moved a packed branch

**Found by** the tester of backups and upgrades.

**Symptom.** A laptop on 0.2.0 committed offline to a packed branch, and was evicted, upgraded and joined again. The circle's branch moved, but its index did not, so the next commit deleted the laptop's file.

**Cause.** Release 0.2.0 lets `git gc` delete a branch's own file. The new one had a free name, and overrides the packed refs, [as a log does its database](rejoin-applies-evicted-log.md).

**Fix.** It comes back as a conflict branch if the circle has packed refs and its own reflog of that branch. git deletes a reflog with its branch, so no content has to be read, which may not be here yet.

**Left.** A branch with no reflog, as in a bare repository, still moves. A bare one has no index to disagree with it. To tell it from a new branch takes the content of `packed-refs`, which the naming of files does not have. A script shows it.

**Test.** `TestDeviceThatJoinsAgainMovesNoPackedBranch`.
