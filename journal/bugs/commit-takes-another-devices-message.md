# A commit could get another device's message

**Found by** the tester of the fixes for git.

**Symptom.** Two connected devices committed in one working tree within milliseconds. About one such commit in 150 had its own tree and author, but the other's message.
It was first taken for [a lost commit](commits-at-once-lose-one.md).

**Cause.** git writes the message to `.git/COMMIT_EDITMSG`, closes that, runs its hooks, and reads it back. The other device's version could arrive in between.
The race probably became likelier when `index.lock` [stopped being shared](status-elsewhere-fails-commit.md), since that no longer stops one of the two gits.

**Fix.** The git that has written a `*_EDITMSG`, and the programs that it starts, read the last version that was saved on this device (`mount/message.go`). Their `open` is told `ESTALE`,
and the second lookup keeps that version for it. Nothing is saved, so other programs and devices see what they did before.

**Test.** `TestCommitKeepsItsMessageWhileAnotherDeviceWritesOne`.

**Not taken.** Ignoring the file would give 0.2.0 another folder. Withholding it while git runs would leave a message that is being edited unsaved.
Sharing `index.lock` again would let any `git status` fail a commit elsewhere. Saving the own message again would start the same race on the other device.

**Left.** The version comes from history, so a device that keeps none still has the race. A script shows it, after a purge. A git that the device cannot see has the race too.
