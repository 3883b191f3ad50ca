# A device forgot another's synced change that it had lost

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** An emptied device evicted the only other holder of a file. It then said safe and synced, and `verify` passed.

**Cause.** As a refill ended, the record kept only the device's own missing saves.

**Fix.** Shared headers that have not come back are forfeited, whoever wrote them. The record keeps them until `verify` has failed for them once. Until then `status` is not safe, and `sync` counts them. `sync` still exits 0, as for other changes that have no name left.

**Test.** `TestASyncedChangeThatNobodyGivesBackIsToldOf`.
