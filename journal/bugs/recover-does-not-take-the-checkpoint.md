# `recover` could not admit files that followed a checkpoint

**Found by** a model testing 0.3.0, on the depot.

**Symptom.** A laptop deposited its whole folder, said safe and was evicted. `recover` listed ten files and took none.

**Cause.** A removed device's checkpoint was neither taken nor kept: its parcel has no versions, so it was released as stored.

**Fix.** It stays while that device has work in the depot. `recover` takes it on if changes are stalled without it, all that it lists is at hand, and it was deposited before any `--before`.

**Cost.** A thief's checkpoint can so enter with a `recover`. What it removes goes to history.

**Test.** `TestRecoveryTakesTheCheckpointThatChangesFollow`.
