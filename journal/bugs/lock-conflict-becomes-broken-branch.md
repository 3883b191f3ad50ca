# A conflict of two locks became a broken branch

**Symptom.** Found by the tester of clients. git was killed on two devices, apart, while it held the lock of one branch. The conflict copy of `main.lock` passed for a branch, and `git log --all` failed on it.

**Cause.** Locks were synced, and a copy's name under `refs` does not end in `.lock`.

**Fix.** The mount keeps the lock of a ref to itself until git renames it, much as it does [the index's](status-elsewhere-fails-commit.md).

**Test.** `TestLockOfARefStaysOnItsMachine`.

**Not taken.** Naming the copy otherwise would give 0.2.0 another folder.

**Cost.** Two devices that move one branch at the same moment get a conflict branch, where one git might have stopped at the other's lock. Locks from `put` or from 0.2.0 are still synced.
