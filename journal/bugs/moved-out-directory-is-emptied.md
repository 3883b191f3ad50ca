# A directory that was moved away was emptied

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** One device ran `mv Old/Photos Photos`, and another `rm -r Old`. `Photos` stayed, with nothing in it.

**Cause.** The move of a directory is one version, and names nothing in it.

**Fix.** The device that moved it [brings back what it had at the move](../unit-seals.md#a-moved-directory-against-a-deletion), once. While it was off, the others showed an empty directory and said "Safe". Now [any device with the history does it](../refill-by-any-device.md).

**Test.** `TestWorkApartLeavesWholeSides`, "a directory moved out of a deleted one", `TestAMovedDirectoryIsRefilledOnlyOnce`, `TestAMovedDirectoryIsRefilledWithoutItsMover` and `TestAMovedUnitIsRefilledOnlyByADeviceThatHasAllOfIt`.
