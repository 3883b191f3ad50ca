# An ignored file's temporary one was sent after its rename

**Found by** a model testing the fix of [saving-an-ignored-file-sends-it](saving-an-ignored-file-sends-it.md), with random saves by three programs. The other device could restore a secret in 29 of 80 rounds.

**Symptom.** A program saved `.env` by rename while the temporary file's version had to go on waiting, as it does if its program has just made another file, or a copy is filling the directory. That version was later sent, and `lockbox restore` brought it out.

**Cause.** That the file had become an ignored one was a note in memory, under its name, which was read only when the wait ended. A restart lost the note, and so did another file of that name. None was made for a rename over a new file that the rules had yet to take.

A first test had the device offline, and passed without the fix. That wait alone does not show the bug.

**Fix.** Such a rename marks the file's versions themselves, and the judge recalls them at once, which is durable (`ignored/spent.go`).

A device that ended between the rename and the recall still sent the version, or the temporary file itself. So the ignored file now names its source, in the same write that makes it, and the judge looks for that (`TestTemporaryFileIsNotSentAfterAKillAtItsRename`).

At first the judge looked only in the temporary file's own directory, and a target that the rules had yet to take names no source. Each still sent the secret, in 4 of 4 kills.
For what an earlier run was withholding, it now looks at all ignored files, and recalls a file that has gone if one that it takes has had the same bytes (`TestTemporaryFileIsNotSentAfterAKillWhereverItWas`).
That costs a walk of the ignored files after such a restart. A new file that was copied to such a target and deleted, all before the restart, leaves no history.

**Left.** A temporary file that the device's end keeps from being renamed at all is a copy.

**Cost.** The recall's flushes come after each such save, and not once for a whole wait. The rename does not wait for them.

**Test.** `TestTemporaryFileIsNotSentThoughItWaitsOn`. The same 80 rounds then gave no secret.
