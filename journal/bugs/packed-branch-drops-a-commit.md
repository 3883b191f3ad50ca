# `git gc` hid a commit made apart

**Symptom.** Found by playing the journal's known faults. Two devices committed to one branch apart, and one ran `git gc`. Its commit was then on no branch.

**Cause.** `git gc` copies each branch into `packed-refs`, and deletes its file. The other device's edit beat that deletion, and overrides `packed-refs`.

**Fix.** On the mount a branch keeps its file, which means the same to git. The deletion is known by its lock file, and by `packed-refs` having that very commit.
It succeeds and does nothing. To delete a branch, git takes it out of `packed-refs` first. Commits made apart thus always meet as two edits of one file.

**Test.** `TestPackingHidesNoCommitMadeApart`.

**Not taken.** Showing the deleted version as a conflict branch changes what a set of versions shows, so 0.2.0 would have another folder. Refusing the deletion has every `git gc` print errors.

**Cost.** One small file for each branch. Tags and remotes' branches are still packed, since there may be thousands, and each check reads `packed-refs`. A tag that is
made and packed apart can so end only in a conflict copy of that file. A device of 0.2.0 packs as before.
