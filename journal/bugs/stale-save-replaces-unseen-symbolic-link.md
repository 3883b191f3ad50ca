# A stale save replaced a symbolic link

**Found by** a model testing 0.3.0, in the area of the mount.

**Symptom.** Another device's new link was under no name after an editor's save.

**Cause.** Only files had sightings.

**Fix.** Such a link stays as a copy when anything else takes its name, unless version control does that. So `ln -sfn` by turns leaves a spare link at each turn. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestASaveSparesAnotherDevicesSymbolicLink`.
