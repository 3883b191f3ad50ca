# A unit that had lost its marker became plain in the trash

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** Peers showed it file by file, and work apart on it merged.

**Cause.** A move into the trash or out of a unit makes a new directory, which was a unit only by its name or markers.

**Fix.** The copy of a unit is born as one. So is a deleted one that a restore or undo brings back.

**Test.** `TestAUnitWithNoMarkerIsStillOneAfterAnUndo` and `TestAUnitWithNoMarkerIsStillOneInTheTrash`.
