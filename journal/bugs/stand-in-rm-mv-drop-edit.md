# Deleting a file that showed an earlier version dropped an unseen edit

**Symptom.** Found by the tester of commands. A device had only the header of an edit whose holders were offline, and served the
version before. `rm`, `rm -r`, `mv` over it and `DELETE` with the old tag all succeeded, and the edit left every device's folder.

**Cause.** `Replica.Earlier` swapped the entry for readers. Of the writers only `layer.put` asked it, and the others planned on
the real head.

**Fix.** `layer.apply` tells every plan how entries are shown (`Plan.Showing`, in `folder/unseen.go`). A version for which another
stands in is never a victim: the change takes the name, and it stays as a conflict copy. A deletion writes only the hold that
keeps the name empty.

**Test.** `TestNoChangeDropsAVersionForWhichAnEarlierStandsIn`.

**What was not done.** Refusing such plans is shorter, but then vim cannot save offline. Leaving the version out of the finished
drafts was also considered: `rm` would then succeed with the file still there, and an undo, which must replace what it has not
read, would need an exception. The cost is that after `rm -r` the directory stays, with the copy in it.
