# A refilled repository showed without its index

**Found by** the folder's simulator, in seed 17305012 of `TestUnitsWithADepot`, one of about 4,350 fresh schedules.

**Symptom.** One device deletes a repository. Another, apart, moves it and runs `git status`, which rewrites the index as a look. The mover then refills it. A third device showed the refill without the index, until the look's content came.
The schedule also had an eviction and no history. Both were first suspected, and neither matters.

**Cause.** The look outlives the deletion, so the refill does not put that file back, and its seal counts the look. But it did not follow the look. A change need not as a rule, since a device that lacks a look still shows the version before it.
Here the deletion had taken that one. `restateLooks` did not help, because each change, the deletion too, empties the unit's list of looks.

**Fix.** The change that brings a unit back from a deletion follows the looks that it keeps, if their content is here (`looksLeftIn`).
To keep the list through a deletion was not tried. It would cover only the refiller's own looks.

**Cost.** Such a refill shows only once the index has come. One that is made where a look's content is absent still does not follow it, since nobody may have that content.

**Test.** `TestARefillShowsOnlyWithTheLookThatHasKeptItsIndex`. Without the fix 3 of 150 seeds fail, and it always plays those.
