# A new circle left a restored bundle empty

**Found by** a model's random histories of restores, on real processes (seed 78068).

**Symptom.** A directory was marked as a unit, and that was undone. The directory around it became a bundle, which one device deleted and another restored. After `init --new-circle` on the first, the bundle had nothing but the inner directory and its old marker. It exited 0, and `verify` passed.

**Cause.** A new circle carries the view that a replay of the old store gives. In a replay, others' changes to a unit wait until the end, and the device's own show at once. The undo was a change in parts, completed by a note in the inner unit. The deletion of the bundle replaced that note while it was parked. `unpack` advanced a unit only by versions that are still in the view, so the inner unit stayed in its first state and its parts stayed parked, with the marker in the view. The marker spoilt the seal of the restore, which was held back too, and so was not carried.

**Wrong guess.** That the note had become a stub. A dump of the parked lots showed it whole, and past. Reductions by hand had passed; the scene needs a change in parts, and the deleter's own replay.

**Fix.** A note completes its change though another unit's deletion has taken it meanwhile.

**Not done.** The replay of an old store does not run the chore that judges what a seal holds back, and a new circle carries nothing that is parked. Any other way to fail a seal in a replay would do the same harm. Running that chore there was left out: without a sum it may show a part of a state.

**Test.** `TestAReplayCompletesAnInnerUnitsChangeThatHasGoneWithTheOuter`.
