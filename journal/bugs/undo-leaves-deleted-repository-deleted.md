# An undo left a deleted repository deleted

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** It exited 0, and a second found nothing to do.

**Cause.** With its markers gone the directory was no unit, so its stamped versions passed for parked ones.

**Fix.** Versions belong to the directory that their stamps name, whatever has become of it. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestUndoBringsBackAUnitThatWasKnownByItsMarker`.
