# `get` took any file with a log's name for a log

**Found by** the tester of the fixes for git and databases, an hour after [the change](a-database-is-one-file.md) that caused it. No release has it, but for the mount's share of the second.

**Symptom.** `get` of a database called `travel` deleted a local text file called `travel-journal`, which was in no history. It also failed beside a directory of that name, and on a name of 250 bytes.
With text files `backup` and `backup-wal`, and an edit of the first on another device, a `get` renamed the second on every device.

**Cause.** The database's magic number was checked, and the log's was not. The check for an astray log had gone by names on the mount, and was moved as it was.

**Fix.** `sqlite.IsOther` says whether a file's first bytes are those of no log. The scan, `get`, `put` and the setting aside all ask it. The same mistake let `put --replace` of a database delete such a file in the folder.

**Test.** `TestFilesThatOnlyHaveALogsNameAreLeftAlone`.
