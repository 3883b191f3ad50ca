# A second `put` left a repository in a merge that was over

**Symptom.** Left over from [the fix for old logs](second-put-leaves-stale-log.md). A repository was put during a merge, and again after `git merge --abort`. The next commit in the folder had two parents.

**Cause.** `put` deletes nothing, and git ends a merge, a cherry-pick or a rebase by deleting files.

**Fix.** Once a tree is saved, each of `git.States` beside an index is deleted if the copy had it, has it no longer, and it is untouched in the folder (`checkout/git_state.go`).
Its time counts too, since another merge of the same branch has the same bytes.

**Test.** `TestSecondPutEndsWhatTheCopyHasFinished`.

**Left.** A second `get` does not end a local copy's merge. Nor does `put` end one that was noted in an earlier circle.
