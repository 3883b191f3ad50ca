# On a full btrfs, the mount's database differed from the API's

**No bug.** Two recorded runs had shown the API lacking a device's own commit, and one mount ended with a `-wal` file and other bytes than the API's.

**What was run.** A program made 60 commits to each of 56 databases, while another filled the home's btrfs and gave some of it back. The rounds varied the journal mode, `synchronous`, whether the connection
stayed open, a write by another device, and a stop or a kill before the disk had room again.

**Cause.** Both symptoms showed. On a full disk a commit waits in a draft, so the API lacks it, and `sync` failed in each such round. SQLite cannot checkpoint as it closes, and leaves its log, as it does on any disk.
The mount then shows the database and the log as they were written, and the API gives them folded.

**Result.** Once the disk had room, both had the same rows, and every commit that had succeeded was in the database or its conflict copy. A later edit by another device took the name, and the log went.

**Test.** `TestAFullDiskKeepsJustTheCommitsThatSucceeded` already holds this, on tmpfs.
