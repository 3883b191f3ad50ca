# A save dropped a file that had been renamed to its name

**Found by** a model testing the mount.

**Symptom.** Another device moved a file that was written here to the name of an editor's new file. The first save replaced it.

**Cause.** A node that the kernel knew went on counting as this device's work after the move.

**Fix.** A file is another device's if that wrote it or named it. The reverse was wrong too: after a `chmod` here and a restart, another device's bytes counted as this one's. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestAnEditorOnANewNameSparesAFileThatIsMovedThere`.
