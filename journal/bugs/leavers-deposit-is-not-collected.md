# `sync` passed over a leaver's deposit

Found by a model's [last outside check of 0.3.1](../outside-check.md#release-031). Release 0.3.0 does it too.

**Symptom.** A device deposited a save, handed it to a member that had no hub in reach, and left. A third device's `sync` succeeded without it. `status` counted it, and `recover` took it.

**Cause.** A removed device's deposits wait for `recover`, since nobody can check when a hub took them. The member that had the save had yet to deposit it again, and `sync` did not look at what was left.

**Fix.** `sync` fails, and names `recover`, while the depot has changes of a device that has left and this one lacks them. It does not take them unasked: whoever finds a laptop that has left could still use its key at a hub that has not heard.
An evicted device's work does not fail a `sync`. It may be a thief's, and its owner may never want it.

**Test.** `TestSyncFailsWhileALeaversDepositIsNotHere`.
