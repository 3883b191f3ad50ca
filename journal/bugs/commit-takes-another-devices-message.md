# A commit can get another device's message (open)

**Found by** the tester of the fixes for git.

**Symptom.** Two connected devices commit in one working tree within milliseconds. About one such commit in 150 has its own tree and author, but the other's message.
It was first taken for [a lost commit](commits-at-once-lose-one.md).

**Cause.** By git's steps: it writes the message to `.git/COMMIT_EDITMSG`, closes that, runs its hooks, and reads it back. The other device's version can arrive in between.
The race probably became likelier when `index.lock` [stopped being shared](status-elsewhere-fails-commit.md), since that no longer stops one of the two gits.

**Not taken.** Ignoring the file would give 0.2.0 another folder. Withholding it while git runs would leave a message that is being edited unsaved.
Sharing `index.lock` again would let any `git status` fail a commit elsewhere, and 0.2.0, which shares it, missed a message too, in 2 of 350 commits.
