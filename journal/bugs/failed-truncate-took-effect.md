# A failed ftruncate took effect

**Found by** a model that was fixing the same fault of `write`.

**Symptom.** On a full disk `ftruncate` or `fallocate` gave `ENOSPC`, and the file was saved with the change once there was room.

**Cause.** The change was made, and then found no room in the draft. Bytes that have been cut off cannot be put back as a write's can.

**Fix.** Room for the record is allocated in the draft first.

**Cost.** One `fallocate` for each such call. A disk that cannot allocate ahead, as outside Linux, behaves as before.

**Test.** `TestAChangeOfSizeThatFailsChangesNothing`.
