# A bystander made a third, partial copy of a unit

**Found by** a model testing 0.3.0. Its area was histories.

**Symptom.** A device that only collected a conflict from the depot left a copy with some of the first files.

**Cause.** The unit was made in one batch, so its files had no stamps. `copyMissed` took those that one side's end had left for work that nobody had copied.

**Fix.** A change that makes a directory and leaves it a unit stamps all its versions, as parts of the first state. The unit is hidden until it is whole, and is complete before the change deletes its source. It costs one note. Files that are older than their unit's marker, or from 0.3.0, still have no stamp.

**Test.** `TestWorkApartLeavesWholeSides`, "each made in one change", for the stamp. No Go test has the bystander.
