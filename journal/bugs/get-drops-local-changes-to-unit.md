# get overwrote a changed link or mode in a local unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** It said nothing.

**Cause.** It compared only times, and passed any link.

**Fix.** It compares what `put` does. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestGetSetsAUnitAsideOnlyIfItWasChanged`.
