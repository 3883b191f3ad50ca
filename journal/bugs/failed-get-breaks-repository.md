# A failed get left a corrupt repository

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The next `put` gave it to every device.

**Cause.** A unit was written in place.

**Fix.** It is built beside the old one, and renamed once whole. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestUnitIsLeftAsItWasIfAnyOfItFails`.
