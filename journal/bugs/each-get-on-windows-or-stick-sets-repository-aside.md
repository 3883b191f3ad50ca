# Each get onto a stick set the repository aside

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** `put` then synced the spare copies.

**Cause.** Times were compared to the nanosecond.

**Fix.** Times no longer count. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestGetSetsAUnitAsideOnlyIfItWasChanged`.
