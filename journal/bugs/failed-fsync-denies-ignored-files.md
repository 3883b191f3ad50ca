# After a failed fsync, ignored files were "not found"

**Found by** the tester of the clients' record.

**Symptom.** For some seconds, until the device stopped, ignored files gave 404 and `get /` exited with 0 without them.

**Cause.** `Holder`, `Mirror` and `Remove` took any error of the look-up for a bad path, and asked the shared side, which had not stopped.

**Fix.** Once the private side has stopped, they give its error. Reads of shared files by name fail too, for the seconds until the device stops.

**Still open.** `status` can say safe in those seconds. The script had only ever reached its first round: in later ones its own `sync -f` reports the earlier fault, which it must allow.

**Test.** `TestStoppedStoreOfIgnoredFilesDeniesNone`.
