# A second `put` leaves a repository in a merge that is over (open)

**Symptom.** Left over from [the fix for old logs](second-put-leaves-stale-log.md). A repository is put during a merge, and again after `git merge --abort`. The next commit in the folder has two parents.
After `git merge --autostash` it also [applies the old stash](put-keeps-merge-autostash.md).

**Cause.** `put` deletes nothing, and git ends a merge, a cherry-pick or a rebase by deleting files.

**Tried, and undone.** In c082a784, once a tree was saved, each of `git.States` beside an index was deleted if the copy had had it, had it no longer, and it was untouched in the folder.
That ended merges, cherry-picks, reverts and rebases, and broke two things that had worked:

- With history off or purged, [a repeated merge lost its `MERGE_HEAD`](put-drops-second-merge.md), and so its second parent.
- If one copy aborted a rebase that another went on with, [the folder got half of it](put-leaves-half-a-rebase.md), and git could neither go on nor abort.

A stale merge shows in `git status`, and one command ends it. A missing parent does not show, so the old bug is the lesser.

**What a fix needs.** `put` must forget its notes of the files that it deletes. It must save an operation's files as a whole if any has changed, and so must the merging of changes that were made apart.
It should also leave an operation on which the folder has worked since, which the state files alone do not show.

**Test.** `test/known/testdata/put-keeps-finished-merge.py` is expected to fail. The undo took away `TestSecondPutEndsWhatTheCopyHasFinished`, which a fix can take from c082a784.
