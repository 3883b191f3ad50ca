# A vacuum with no journal leaves a needless conflict copy

**Open. Found** by a model testing the fixes for 0.3.0.

**Symptom.** With `journal_mode=MEMORY` or `OFF`, a device deletes rows of another's 3 MB database and vacuums it. The version that it started from stays as a conflict copy. 0.3.0 made that copy only if the device had read an earlier version.

**Cause.** With no log the saves are judged as a plain file's, and a vacuum overwrites all of it. So its writer must have read all of it. SQLite does, but it begins to write once its cache of 2 MB is full, and `seen.reads` counts no read of a changed file. With `cache_size=-50000` there is no copy. The first guess, that SQLite never reads the pages that it frees, was wrong.

**Attempt.** The mount noted which process had taken SQLite's lock, and exempted its saves in `isAllNew` and `baseOfPiece`, as those with a log are. That mended the script, and a plain overwrite by another process still left a copy. But `.restore` of a stale backup is SQLite's save too. These are the copies that a 3 MB database with no journal got:

| | 0.3.0 | Now | Attempt |
|---|---|---|---|
| A vacuum, on a device that never read it | none | needless | none |
| A vacuum, on one that read an earlier version | needless | needless | none |
| `.restore` over an unread edit, of another device's backup | none | kept | none |
| The same, of a backup made here | kept | kept | none |

So it traded a spare copy for an edit that is left only in history, and was taken out. Counting the later reads was not built: a restore with a large cache gets no copy either, so reads do not seem to tell the two apart.

A `.restore` is now [judged by its outcome](sqlite-restore-drops-unread-edit.md), but only as the first transaction, and not if the database is encrypted. So the attempt would still give up copies that matter.

**Test.** [The script](../../test/known/testdata/vacuum-without-journal-makes-a-conflict.py), which is expected to fail.
