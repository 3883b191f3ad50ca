# A new circle dropped the work in a unit that was made around a deleted one

**Found by** a model that compared a replay's view with the live one, over random histories of nested units, and then on real processes. Release 0.3.0 passes.

**Symptom.** One device marked `u/in`. Another deleted that, marked `u` and saved a file there, while a third was away. After `init --new-circle` on the first, `u` had neither its marker nor the file.

**Cause.** In the replay the deletion waited, so the founding of `u` was weighed with `u/in` still there. The inner unit's basis note was taken for a change made apart. It outlives its directory, so it stayed odd, and all of `u`'s changes stayed parked. A new circle carries nothing that is parked. Likewise a founding stayed apart if the replay thawed it before the unit inside.

**Fix.** A note in a directory that has gone is not odd. A replay ends by thawing once more the units that are apart.

**Left.** 22 of 4,000 histories differed before this fix and [the one before](new-circle-empties-restored-bundle.md), and 1 of 8,000 after. In that one, which is not traced, a unit is deleted and restored three times around another, and its last save stays parked.

**Tests.** `TestAReplayShowsAUnitThatWasMadeAroundADeletedOne`, `TestAReplayWeighsAFoundingOnceTheUnitsInsideHaveCaughtUp`.
