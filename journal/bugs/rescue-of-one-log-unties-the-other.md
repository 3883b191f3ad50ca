# The rescue of one log corrupts the database beside the other

**Found by** the tester of the fixes for SQLite. 0.2.0 corrupts it too.

**Symptom.** A database and its log are synced. Apart, A commits, checkpoints and commits, and later B commits. Both leave their logs.
Once they have met and A's mount is listed, the database is malformed, and B's commits are in no sound one.

**Cause.** The sides of a conflict all show the attributes of the one that has changed them most often, here A's. When A's copy is rescued and deleted, B's log is saved again
with those, so it has a tie for other bytes. Only a conflict copy looked further for its own. The log with the name passed for one of 0.2.0, which goes with the last database before it: A's.

**Fix.** A log that shows a tie for other bytes takes the last one that a version of its own bytes has (`tieOf`). That serves the rescue, the fetch on a cache, and the revival of a deleted database.
It does not matter what saved the log again, or on which release. A current change of attributes comes before history, which does not list it, for a log that was [copied in first](log-copied-first-gets-wrong-database.md) has its tie there.

**Wrong guess.** The tie alone did not do. History lists the rival between the log's bytes and the version that saves them again, so `firstSave` took the rescuer for the log's writer.
A log that its own device had folded in was then rescued for nothing, and one whose database the rescuer had replaced was left beside it. The search now starts at the edit that has the bytes.

**Not taken.** Merging this attribute by side would give 0.2.0 another folder. Saving the right tie at the rescue would leave out `rm`, `chmod`, `restore` and a deleter of 0.2.0.

**Tests.** `TestLogKeepsItsDatabaseWhenItsRivalIsRescued`, `TestLogThatWasCopiedInFirstKeepsItsDatabaseAgainstARival`.
`TestRivalsOfASyncedLogEachKeepADatabase` had expected the bug: B's log was replayed into A's database, and had so many pages that the result passed. It now expects that database by itself too.
In 300 random histories of two devices, each side committed, checkpointed or not, left its log or not, and might copy a pair in. Every database was sound, and every commit was in one.
That is weak evidence: the bug showed in only 1 of 120 such histories before.

**Second reading.** The tester of the last fixes for SQLite read the change to that test (77b85e07), and found it right and at least as strict: the comparison is still exact, with integrity checks.
The test passes 5 of 5, and fails 3 of 3 before f32273b9, with the old answer.

**Left.** A log that ends with no tie at all, because its rival had none, still goes by the time. `put` compares only the tie that a log shows when it replaces the database. Both were read from the code, and not seen.

**Cost.** Such a log's history is read at each listing and open, until it is written again.
