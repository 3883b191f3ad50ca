# `sync` passes over a leaver's deposit

**Open.** Found by a model's [last outside check of 0.3.1](../outside-check.md#release-031).

**Symptom.** A device deposited a save, handed it to a member that had no hub in reach, and left. A third device's `sync` succeeded without it. `status` counted it, and `recover` took it. Release 0.3.0 does it too.

**Cause.** Not traced. A removed device's deposits wait for `recover`, and the member that had the save had yet to deposit it again. No fix was tried.

**Test.** [A known script](../../test/known/testdata/leavers-deposit-is-not-collected.py), which is expected to fail.
