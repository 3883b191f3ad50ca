# A large unit was walked without end beside a steady writer

**Found by** a model testing the fixes to units that followed 0.3.0.

**Symptom.** After an upgrade, a program saved into a unit of 20,000 files every 30 ms. 400 saves took 20.8 s of processor time, against 1.1 s in a unit with a sum, and `sync` timed out.

**Cause.** A state from 0.3.0 has no [sum](../unit-seals.md), so a chore walks it. A change during the walk spoils the result, and asked for another walk at once. `sync` waits for such chores.

**Fix.** After a spoilt walk, the next waits until the unit has been left alone for 1 to 64 s. The same saves now take 1.4 s. The pause decides only when to walk: states meanwhile have no sum, as before. A change with no stamp now spoils a walk too.

**Test.** `TestALargeUnitIsNotWalkedAtEachChangeOfASteadyWriter`.
