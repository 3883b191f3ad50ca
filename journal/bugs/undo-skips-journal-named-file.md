# An undo passed over a file named like a journal

**Symptom.** Found by the tester of the fixes to commands. A thief overwrote `travel-journal`, and the owner edited `travel`. The undo said that
nothing was left to undo. It also left out the log of a database that the owner had restored by name.

**Cause.** The [fix for old logs](undo-revives-log-beside-newer-database.md) took any later save of the shorter name for a changed database, and
reported nothing.

**Fix.** That save must have the size of a database, and other bytes than those beside which the log was lost. A log that stays out is named.
Reading the file's first bytes would be surer, but a plan has no content, and it may be on another device.

**Test.** `TestUndoBringsBackALogThatFitsAndAFileThatIsNone`, and `TestUndoPutsNoLogBesideANewerDatabase` for the report.

**Left.** One plain file in 512 has such a size. Its namesake is then named and left alone, and the undo exits 0. A script shows it.

**Weighed for that.** Asking that the shorter name had a database's size when the log was lost would spare the script's file. But a wrong guess would then corrupt a database, where now it leaves out a file and names it.
