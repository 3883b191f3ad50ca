# A unit merged with a conflict copy of its name

**Found by** a model, with `TestUnitsWithADepot` (7000352).

**Symptom.** One directory showed the files of two sides.

**Cause.** One side had a copy's name as its own. It was still hidden when the other was given that name as an alias, and came to show later in the same pass.

**Fix.** The longest names are given out first.

**Test.** `TestAUnitWithTheNameOfACopyDoesNotMergeWithIt` plays the shrunk schedule. It is no scene, so it may shift.
