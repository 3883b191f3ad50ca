# A unit that was moved out of a new unit lacked a file

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** A synced file never showed on the device that had made the outer unit.

**Cause.** It was parked as late in the outer unit. Each parked version was tested once for having left, and a place in another unit did not count.

**Fix.** Nothing stays parked for a deleted unit once its directory is outside that. `letOut` asks again when a directory changes, and at each start, so such homes heal.

**Test.** `TestWorkApartLeavesWholeSides`, "a unit moved out of a new unit".
