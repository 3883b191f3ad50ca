# An unrelated failure in get rolled a branch back

**Found** by a model testing 0.3.0, in upgrades and backups.

**Symptom.** A loose ref stayed over the new `packed-refs`.

**Cause.** Stale files were deleted last, and only if nothing at all had failed.

**Fix.** Each unit is replaced whole, whatever else fails. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestGetReplacesAUnitWhateverElseFails`.
