# `git status` on one device made the next commit undo another's

**Symptom.** Found by the tester of clients. Apart, one device committed, and the other only ran `git status`. After they met, the next commit
also reverted the first.

**Cause.** git's index caches inode numbers, which differ by device, so even `git status` rewrites it. That save was the later, and took the name.
git then took the old index for staged changes.

**Fix.** A save of the index is compared with the one that it replaces. If it has no new tree, as a commit or a checkout leaves, it gets a stand just after
its predecessor's: 10 µs if something is newly staged, and 1 ns if not. So a commit wins over `git add`, and that over `git status`. The stand's tag carries the
last tree along. A commit on a device with a slow clock takes a higher rank. 0.2.0 reads both fields, and so shows the same folder.

Online, a refresh of an index that has just been replaced fails with `EBUSY`, which git ignores. If the newcomer is itself a refresh, it is replaced.
`put` ranks an index in the same way, and takes one that was only refreshed for untouched.

With 200 commits on one device and `git status` in a loop on the other, 0.2.0 silently lost 13 files from the index, and the fix so far still lost one. Both gits had taken `index.lock`, and one
renamed the other's. That rename now fails, and git says so. Three more runs lost none.

**Tests.** `TestAnotherDevicesLockNeverBecomesTheIndex`, `TestNextCommitKeepsWhatWasCommittedApart`, `TestLookingApartUnstagesNothing`, `TestRefreshOfAnOutdatedIndexIsRefused`,
`TestPutOfAnIndexThatWasOnlyLookedAtUndoesNoCommit`, `TestSaveThatStandsByItsPredecessorYieldsWhateverTheClocks`.

**Not taken.** Dropping a refresh would have git read every file at every `status`. A low rank for it loses a `git add` that came just before. A rank that
counts real changes overflows, and parts the index from the branch when both devices commit. Refusing every stale save would fail `git add` whenever an editor elsewhere ran `git status`.

**Cost.** Each save of an index reads it and its predecessor, while other requests to the mount wait.

**Left.** The losing index is still listed as a conflict copy. If both devices move to a new tree (one commits, and the other switches branch or stashes staged work), the later
index wins, and may not be the one that goes with `HEAD`. So it does if a local copy with newly staged work is `put` over a commit, or if the device that looks runs 0.2.0.
[A later fix](stash-pop-apart-reverts-commit.md) ties the index to `HEAD`.
