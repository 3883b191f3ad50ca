# A restored directory had journals and locks that had done their work

**Symptom.** Found by the tester of programs on the mount. After `rm -r app; lockbox restore app`, SQLite found an old journal and
rolled its last commit back. Git found locks and a merge under way.

**Cause.** Every name ever deleted under the directory came back.

**Fix.** `folder/leftovers.go` leaves out a journal or log whose database was saved after it, and git's locks and notes of
operations. Restoring only what was deleted together was rejected: `rm -r` on the mount is many deletions over any length of time,
and the manual promises all that was deleted.

**Test.** `TestRestoredDirectoryHasNoJournalOrLockThatHadDoneItsWork`.

**Cost.** A merge that really was under way does not come back. Other programs' leftovers still do. This rule also left out
live logs, and was narrowed: see [restore-dir-drops-live-log](restore-dir-drops-live-log.md).
