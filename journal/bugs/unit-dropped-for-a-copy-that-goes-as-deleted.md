# A unit was dropped for a copy that then went as deleted

**Found by** `TestUnitsWithADepot` (22004610).

**Symptom.** One device deposited a change to a marked directory, moved that to the trash, and moved it back. Another changed it apart. The first one's side was then only in history.

**Cause.** A move into the trash makes a new directory and deletes the old one. The other device had meanwhile copied the old one's last state. That copy had the same files as the new directory,
which was dropped as spare if it had the higher id. The copy was then dropped too, since its state had been deleted.

**Fix.** Nothing is dropped for an unchanged copy of a state whose deletion is known here, whether that shows, is parked or is in history. The copy goes instead.

**Test.** `TestAUnitIsNotDroppedForACopyThatIsToGoAsDeleted`.
