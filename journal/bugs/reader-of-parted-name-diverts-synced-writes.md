# Reading a parted name sent the writes of the synced one astray

**Found by** the tester of the fixes for copies and ignore rules. It came with 369008a1, and 0.2.0 does not have it.

**Symptom.** A program appends to one name of a file and reads another, which a copy's rules then cover. Its writes are missing from the synced file on every device, and are in the ignored one.

**Cause.** The open file went with the ignored name if a writer had that path open, even for reading.

**Fix.** 369008a1 is undone, which reopens [the bug that it fixed](parted-name-loses-open-writers-bytes.md).

**Test.** `TestWriterOfASyncedNameMayReadTheOneThatIsParted`.
