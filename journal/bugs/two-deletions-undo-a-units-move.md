# A unit that two devices deleted did not outlive its move

**Found by** a model, while it traced schedule 16121583 of `TestUnitsWithADepot`. The schedules allow a deleted unit to be gone, so none had failed for it.

**Symptom.** One device moved a unit, and two others deleted it. Sometimes it was then gone from its new place too, and only in history.

**Cause.** The two deletions are a fork. The moved directory still showed, empty, so the fork was settled by ending that. An ended unit is never refilled.

**Fix.** Deletions on all sides are accepted in an emptied directory too, as they were in one that is gone.

**Test.** `TestAMovedUnitOutlivesTwoDeletions`.
