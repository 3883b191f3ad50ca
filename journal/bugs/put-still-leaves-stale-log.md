# `put` still left an old log beside a new database (partly fixed)

**Symptom.** Found by the tester of the fixes for git. A directory was put while its database was open. Once that was closed, it was put again: (a) the database alone,
(b) the directory with an unrelated clash of names, (c) the directory after a local rename. The folder's database was malformed. In 0.2.0, (b) stopped at the clash and left the old pair.

**Cause.** (a) A lone file says nothing of what lies beside it. (b) Logs were deleted only after a put with no error. (c) Only notes on this local path counted.

**Fix.** (b) They are also deleted when the rest is saved. A put that is cut short deletes none, since the log may have been yet to come.
(c) If the database is replaced, a log that the device has got or put from any place, and that is unchanged in the folder, is deleted.

**Tests.** `TestPutWithAClashLeavesNoOutdatedLog`, `TestPutFromAnotherPlaceLeavesNoOutdatedLog`.

**Not fixed: (a).** Deleting the log would lose the commits of someone who puts `db-wal` and then `db`. The design to try: the command says which logs
lie beside a lone file, and those fill `listed`.
