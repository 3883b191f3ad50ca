# A join made a known loss disappear

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** A lone device had lost 40 files under a checkpoint. After a second device joined, `verify` passed.

**Cause.** Once every member had denied a listed version, it was dropped from the wanted with no trace. The lone device's `status` had not counted them either.

**Fix.** Such versions are forfeited. The record keeps them until `verify` has failed for them once. Until then `status` is not safe, and `sync` counts them. `sync` still exits 0, as for other changes that have no name left.

**Test.** `TestAJoinMakesNoLossForgotten`.
