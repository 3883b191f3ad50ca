# SQLite's `.restore` drops commits that it has not read

**Open.** Found by a model that tried to fix [a needless copy after `VACUUM`](vacuum-without-journal-makes-a-conflict.md). Release 0.3.0 does it too.

**Symptom.** One device restores an old backup over a database to which another has since added a row. There is no conflict copy, and the row is only in history.

**Cause.** Not traced. SQLite reads the pages that it is about to replace, as it does in any transaction, so the mount probably takes the program for a reader. No fix was tried.

**Test.** [A known script](../../test/known/testdata/sqlite-restore-drops-unread-edit.py), which is expected to fail.
