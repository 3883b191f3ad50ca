# A kill just after a checkpoint corrupts an unsynchronised database

**Found by** the tester of the fixes to databases. 0.2.0 has it too.

**Symptom.** One writer commits, checkpoints and commits again, and the device is killed. 12 and 13 of 14 databases were then malformed, on the other device too. With `NORMAL` or `FULL` none was.

**Cause.** The log and the database were each kept on their own timer. So a restarted log outlived the checkpoint that it rests on, or a checkpoint met an older, shorter log.

**Fix.** The mount makes the two saves that `NORMAL` asks for: of the log when a checkpoint begins, and of the database when the log starts again.

**Not taken.** Saving only the database leaves it beside the older log. Saving the log before each page would make a version a page while another connection commits.

**Cost.** With `OFF`, 10,000 commits took 3.5 and 3.9 s, against 2.5 and 2.6 s in 0.2.0, on a busy machine. That is the pace of `NORMAL`, which has not changed. Each checkpoint makes two versions.
Larger databases pay more. The tester of this fix ran 300 transactions of 100 random updates with `OFF`, against a63074bc, in single runs on a busy machine:

| | With the fix | Before |
|---|---|---|
| A database of 92 MB | 20.8 s | 8.8 s |
| The other device's home after that | 265 MB | 120 MB |
| A database of 28 MB, twice | 11.7 and 9.2 s | 4.7 and 3.5 s |
| Commits until a disk of 70 MB was full | 91 | 121 |

**Left.** A checkpoint is taken to begin when the database was saved, or a write goes back to an earlier page. If a reader holds one back, and the next has only later pages, the log waits for its timer.
So it does if it cannot be saved. Both were read from the code, and not seen.

**Tests.** `TestKillAfterAnUnsyncedCheckpointLeavesASoundDatabase`, `TestLogIsSavedBeforeItsCheckpoint`.
