# A side that only deleted the latest file got no copy

**Found by** a model, with `TestUnitsWithADepot` (7004338 and nine more).

**Symptom.** One device deleted a unit's newest file, and another changed the unit apart. The file stayed, with no conflict.

**Cause.** The fix for [viewing a file](viewing-a-file-displaces-a-units-edits.md) let a side yield if it was back in any state from which the other had come, though the two had parted later. The first guess was that this took a restore or an undo. Plain use does it too, but the oracle knows states by their files, and so took the other side for a successor.

**Fix.** A side yields only if no other side shares a change with it beyond that state.

**Test.** `TestASideThatOnlyDeletedTheLatestFileIsKept`.
