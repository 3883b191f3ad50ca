# `rsync --delete` of an old repository drops a commit

**Open.** Found by a model testing the fixes to stale saves. Release 0.3.0 has it too. No fix has been tried.

**Symptom.** `rsync -a --delete` from an older copy of a repository deletes the objects of another device's unread commit. The copy of its branch stays and leads to nothing, so `git fsck` fails. The objects are only in history.

**Cause (read).** An unread file that is deleted comes back when its name is used again, and an object's never is.

**Test.** [Its script](../../test/known/testdata/rsync-delete-of-old-repository-drops-commit.py) is expected to fail.
