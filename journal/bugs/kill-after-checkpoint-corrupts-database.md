# A kill just after a checkpoint corrupts an unsynchronised database (open)

**Found by** the tester of the fixes to databases. 0.2.0 has it too.

**Symptom.** One writer commits, checkpoints and commits again, and the device is killed. 12 and 13 of 14 databases were then malformed, on the other device too. With `NORMAL` or `FULL` none was.

**Cause,** read from the code and not confirmed. The log and the database are each drafted on their own timer, so the restarted log outlives the checkpoint that it rests on. Restarting a log could save the database first, as beginning a journal does.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/kill-after-checkpoint-corrupts-database.py`, expected to fail.
