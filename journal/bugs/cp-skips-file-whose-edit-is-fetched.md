# `cp` skipped a file whose edit its open fetched

Found by a model testing [the fix](metered-get-is-old-after-a-pause.md) that brought it in. On a metered device, `cp` said that a file was replaced while being copied, and exited 1.

**Cause.** `cp` compares the inode of its `stat` with that of its `fstat`. The open brings the edit in between.

**Fix.** If an open for reading is repeated while the device awaits edits, that thread's first `fstat` has the old number. A wait at the lookup would have had `ls -l` fetch every edit.

**Wrong guess.** The number was first lent from the lookup on. The kernel's own check of permissions then used it up.

**Left.** SQLite tells its locks apart by that number, so a database keeps the true one, and `cp` can still skip it once.

**Test.** `TestCpCopiesAFileWhoseEditItsOpenFetches`.
