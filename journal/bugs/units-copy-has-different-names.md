# Devices gave a unit's conflict copy different names

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** One device added ` 2` to the name, for good.

**Cause.** A copy avoids a name that a file or a deletion has. But nothing looked again when one came or went, and a copy that had the name already kept it.

**Fix.** The name follows from the versions alone, and is chosen again whenever such a name is taken or freed.

**Test.** `TestAFileWithTheNameOfAUnitsCopyLeavesDevicesAlike`.
