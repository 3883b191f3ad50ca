# A second `put` left an old log beside a new database

**Symptom.** Found by the tester of clients. A directory was put while its database was open, and again once that was closed and `git gc` had run. The
folder's database was malformed, and its branch was at the old commit.

**Cause.** `put` deletes nothing. But a log overrides its database, and a ref's file overrides `packed-refs`.

**Fix.** Once a tree is saved, a SQLite database's `-wal`, `-journal` or `-shm` is deleted if the copy had it, has it no longer, and it is unchanged in the folder. With `--replace`
the last is not asked, nor the first if the database was replaced. A packed ref that has a file in the folder is put there, so it meets another device's commit as any edit does.

**Test.** `TestSecondPutLeavesNoOutdatedLogOrRef`.

**Left.** A second `get` left a local log, which was [fixed later](second-get-leaves-stale-log.md). `put` leaves git's `MERGE_HEAD` and locks that the copy once had. That is [still open](put-keeps-finished-merge.md).
