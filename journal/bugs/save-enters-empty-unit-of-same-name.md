# A save went into another device's unit of the same name

**Found by** a model, with `TestUnitsWithADepot` (7004017).

**Symptom.** Two devices each made `two.app`. A file that one saved in its own side turned up in the other's.

**Cause.** A directory with no state yet merges with a unit of its name. The save got the unit's stamp, and the other directory as its parent.

**Fix.** New entries go into the member that has the state.

**Test.** `TestASaveStaysOutOfAnEmptyUnitOfTheSameName`.
