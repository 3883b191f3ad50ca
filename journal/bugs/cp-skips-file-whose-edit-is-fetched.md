# `cp` skips a file whose edit its open fetches

**Open.** Found by a model testing [the fix](metered-get-is-old-after-a-pause.md) that brought it in. On a metered device, `cp` says that a file was replaced while being copied, and exits 1.

**Cause.** `cp` compares the inode of its `stat` with that of its `fstat`. The open now brings the edit in between.

The fix stays, since `cp` used to copy the old bytes and exit 0. Two cures are untried. Lending the new version the old number may upset SQLite's check for a moved file, and a wait at the lookup would have `ls -l` fetch every edit.

**Test.** [Its script](../../test/known/testdata/cp-skips-file-whose-edit-is-fetched.py) is expected to fail.
