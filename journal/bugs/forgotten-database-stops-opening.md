# With history off, a log whose database is forgotten keeps another from opening (open)

**Found by** varying the script of [a bug like it](restored-log-stops-database-opening.md). For a restored home it came with bf12ee6d, which stays, since without it the log is replayed into the wrong database.

**Symptom.** A database is changed and synced. A home from before that commits to its log offline. After they meet, opening the log on the other device gives `EAGAIN`, until the restored home has listed or opened it.
The log is then rescued alone, so its commits are in no database. By the code, an ordinary offline commit does the same, and the wait then ends only when the log is moved.

**Cause.** Nothing keeps the version that a log is tied to, and a tie is only a sum. So a version that came and went looks like one that has yet to arrive.

**Not taken.** Ending the wait by time, or once no version is waiting, would take a good log away from its database if a listing came between the arrival of the two. The collector would have to keep what a log is tied to.

**Test.** `test/known/testdata/forgotten-database-stops-opening.py`, expected to fail.
