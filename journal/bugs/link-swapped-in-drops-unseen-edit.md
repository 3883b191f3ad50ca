# Link swapped in drops unseen edit

**Open.** Found by a model testing 0.3.0 and its fixes. If you delete a directory and put a symbolic link to an older copy in its place, edits that another device had made in it are only in history.

**Harm.** LOSS in plain use, though the edit stays in history. After `rm -r site; ln -s v2 site`, `site/f` reads as the old copy, and another device's synced edit is in no file. `mv v2 site` keeps it.

**Cause.** Read. front/mount/debts.go claims the debts below a path only when a directory is moved there, or a file is made under it.

**How often.** 2 of 2, and in each run of a wider probe; the control passed 1 of 1.

**Test.** [Its script](../../test/known/testdata/link-swapped-in-drops-unseen-edit.py) is expected to fail.
