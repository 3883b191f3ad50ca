# A file that was deleted in a moved directory came back

**Found by** a model, by reading, and then shown in the simulation.

**Symptom.** One device moved a directory, a second deleted its old parent, and a third deleted a file in the moved one. If the mover heard of that only after it had refilled the directory, the file stayed.

**Cause.** The refill writes new versions, which the deletion does not name.

**Fix.** The mover looks again when such a deletion comes, and deletes what the refill would have left out, unless it has been changed since. Units stay whole.

**Test.** `TestARefillLeavesWhatOthersHaveDeleted` and `TestALateDeletionThatProvesPartOfTheDirectorysIsTakenBack`.
