# `leave` abandoned the drafts of a device with no mount

**Symptom.** Found by the tester of upgrades. After a kill and a start without `--mount`, `leave` succeeded with no warning, and no device
had a write that had been durable.

**Cause.** As in [start-without-mount-skips-drafts](start-without-mount-skips-drafts.md).

**Fix.** The same.

**Test.** `TestDraftIsSavedWithoutAMount`.
