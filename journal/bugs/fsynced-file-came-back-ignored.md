# A database's table came back ignored after a stop

**Found by** a model testing the fixes made since 0.4.0, which does not have it.

**Symptom.** MariaDB 10.11 made a table in a directory that had an ignored dump, and the device was stopped while the server ran. `t.ibd` came back under its name, ignored. No later row left the device, while `sync` succeeded and `status` said safe, with one more ignored file.
Any private file that was made with `O_EXCL` and fsynced did the same, in any folder with rules. PostgreSQL 15 did not meet it, in tries with new tables and indexes.

**Cause.** [A file that may become an ignored one](saves-waited-for-an-open-swap-file.md) was recovered as ignored, even after an `fsync`. That keeps its name, so its program goes on using it, and an ignored file stays so.

**Fix.** One that has had an `fsync` is recovered as synced. An `fsync` before the first write counts too: such a file had lost its name.

**Cost.** A temporary file is sent if the device stops between its `fsync` and its rename onto an ignored name, as in 0.4.0. That is the smaller harm. It sends one state to the circle's own devices, and a stop just after the close did so anyway. The other left all later states with one copy.
To keep it ignored until its next write would need a new mark in the store, and would miss a file that is written once.

**Still open.** While the server keeps the new table open, that has one copy, and `sync` fails and names it.

**Tests.** `TestAPrivateFileThatWasFsyncedGoesOnSyncingAfterAStop`. `TestAnOpenTemporaryFileOutlastsAStopAndIsNotSent` replaces the test that wanted an fsynced one to stay here.
