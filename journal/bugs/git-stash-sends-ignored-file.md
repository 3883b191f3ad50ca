# `git stash --all` sends an ignored file (not fixed)

**Found by** the tester of known limits.

**Symptom.** After `git stash --all`, another device finds the secret of `.env` among the repository's objects.

**Cause.** git reads the file, and writes it compressed as an object under `.git`, which is synced.

**Why there is no fix.** The mount sees the same calls as for `git add -f .env`, after which the user wants the object synced. Suppose that it could tell them apart. The stash's tree names the object, and
`refs/stash` names the tree. Without the object the other devices have a repository that fails `git fsck` and `git gc`, which is
[a bug too](rules-reach-into-git-directory.md). And the next `git gc` here packs it into one file with all the others, which must be sent. Refusing git the read would break `git add -f`.
So one of "never sent" and "a repository arrives whole" has to give. `git stash -u` leaves ignored files alone.
