# Restoring a directory brought back one side of a conflict

**Symptom.** Found by reading. After `rm -r` and `restore` of a directory with a conflict in it, only one of the two
files was back, and it could be the copy's bytes under the file's name. The other was left to age out of history.

**Cause.** A conflict's sides share a name, and each name got back only the version that was replaced last.

**What let it in.** Restoring and conflicts were tested apart.

**Fix and test.** Each name gets back all that its deletions removed, in the old order, less what another of its
versions had replaced. `TestRestoringADirectoryKeepsBothSidesOfAConflict` holds it.
