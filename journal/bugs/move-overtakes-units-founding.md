# A move into a new unit overtook its founding

**Found by** a model, with `TestUnitsWithADepot` (7001342, 7004518 and 7006321).

**Symptom.** A device that was catching up showed one of the unit's files in a `lost-…` directory.

**Cause.** Since [a move into a unit goes in parts](move-into-unit-shows-entry-by-entry.md), only its closing note followed the state before. A part that came early had the unit's plain subdirectory parked, but not the file in that.

**Fix.** The first part follows that state too, unless the change is written in bulk.

**Test.** `TestAMoveIntoANewUnitFollowsItsFounding`.
