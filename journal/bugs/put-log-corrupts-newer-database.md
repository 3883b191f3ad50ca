# A log that was put met a newer database

**Found by** the tester of the fixes to joining again.

**Symptom.** A device put a write-ahead log while offline. Another committed and closed. The database was then malformed, with no conflict.

**Cause.** The guard of log-meets-other-devices-database went by an attribute that only the mount sets.

**Fix, in part.** A log without the attribute is taken to belong to the database's last version before it. If another device has replaced that, the two are set aside as before.

**Still open.** If the other device wrote first and the log was put later, times cannot tell. `put` should set the attribute itself. The guess also needs the earlier version in history, and clocks that agree: a wrong one sets aside a log that was in its place.

**Test.** `TestUntiedLogIsNotReplayedIntoANewerDatabase`.
