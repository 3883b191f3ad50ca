# Commit ends in an unmatched log

**Open.** Found by a model testing 0.3.0 and its fixes. If several devices write to one SQLite database in WAL mode at the same moment, a commit can end in a `-wal.unmatched-…` file and in no copy of the database.

**Harm.** a commit that returned success is in no copy. Its log is kept as `w.db-wal.unmatched-...`, which SQLite does not read. Two runs lacked more commits than they had such logs (7 and 5, 6 and 5). History was not searched.

**Cause.** not traced. The log takes `foldCopy` (mount/database_fold.go), so it is not `own`. A guess: another device's version takes the name between SQLite's opening of the database and its making the log, so `noteNew` (database.go) finds no database in use.

**How often.** 3 of 3 runs at 102a44e3 (3, 6 and 7 of about 1,200 commits). Release 0.3.0 has it too (1 in 1,207; 7 unmatched logs in an earlier form of the script). Control: 0 of 489. First seen in depot_check.py 8801.

**Test.** [Its script](../../test/known/testdata/commit-ends-in-an-unmatched-log.py) is expected to fail.
