# `get` and `put` parted a database from its log

**Found by** the tester of the clients, who read [the last fix](put-still-leaves-stale-log.md) and found eleven ways past it in a quarter of an hour. Four came from that fix or the one before.

**Cause.** Each fix had added a case to `put`: a log that the copy lacks, a log that is astray. `get` knew nothing of logs, the scan read each file at its own moment,
and only the mount read a log's tie.

**Fix.** A database and its `-wal` or `-journal` are one thing wherever they cross between the folder and a local disk.

| Bug | Was | Now | Test |
|---|---|---|---|
| [lone-put-pairs-database-with-later-log](lone-put-pairs-database-with-later-log.md) | The log was read after the database had synced, so a checkpoint in between went unseen. | `ScanDatabase` reads them together, looks at the database again, and tries three times. If one fails, all do. | `TestADatabaseAndItsLogAreReadAtOneMoment` |
| [put-drops-journal-of-large-database](put-drops-journal-of-large-database.md) | A large database went in another request than its journal, and that request took the journal for deleted. | They are in one request. | `TestPutKeepsTheJournalOfALargeDatabase` |
| [put-revives-hot-journal](put-revives-hot-journal.md) | An untouched journal was saved again, since this device had deleted it. | A journal is saved only if the folder has the copy's database. | `TestPutRevivesNoSpentJournal` |
| [put-saves-log-without-database](put-saves-log-without-database.md) | The database counted as untouched, and stayed deleted or moved. | Commits in the log bring it back, from history or from wherever it was moved. | `TestCommitsInALogOutliveTheirDatabasesRemoval` |
| [put-with-empty-log-keeps-others-log](put-with-empty-log-keeps-others-log.md) | A log that the copy had was never cleared, even if the folder kept its own. | Only one that the folder has taken counts. | `TestPutWithAnUntouchedLogSetsTheFoldersAside` |
| [put-takes-log-from-running-program](put-takes-log-from-running-program.md) | A log was set aside by a rename, which an open file follows. | It is copied and deleted, and the program's next commit beats that. | `TestPutTakesNoLogFromARunningProgram` |
| [lone-put-deletes-unseen-log](lone-put-deletes-unseen-log.md) | `get db` brought no log. Any sight of the log on this device then let `put` delete it. | `get` brings it. Only a copy that is new to the device may delete a log that was put from elsewhere. | `TestGetOfADatabaseAloneBringsItsLog`, `TestPutOfADatabaseDeletesNoLogThatItsCopyNeverHad` |
| [second-get-leaves-stale-log](second-get-leaves-stale-log.md) | `get` replaced a database and left the old log. | The old logs go just before the new database gets its name. | `TestGetLeavesNoOutdatedLog` |
| [puts-apart-pair-log-with-other-database](puts-apart-pair-log-with-other-database.md) | With no mount, nothing read the tie. | The mount's check is now the folder's, and every tree that is read goes through it. | `TestGetGivesNoLogWithAnotherDatabase` |

**Wrong guesses.** A moved database was looked for in the history of its old name, which forgets a file that has been renamed. It is now found by its content, with a walk of the folder.
A journal was first weighed as a log is, once it is sealed. But its database may be in the same batch, and not yet saved. So the scan sends the database first, and the journal goes by what became of it.
The first grouping took any `NAME` and `NAME-journal` for a pair, and let an unreadable one stop the other. It now looks at the magic number.

**Not taken.** `get` could have written an astray pair from history and left the folder alone. The next `put` would then have deleted the folder's log as one that the copy had dropped.

**Cost.** `get` deletes local logs, with any commits in them, as it has always replaced local edits. A `put` of a database that is checkpointed during all three reads fails, and so does
a lone `get` of one that changes meanwhile. A read of a tree can change the folder, as a listing on the mount does.
