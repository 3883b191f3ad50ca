# A write that failed for want of room was applied

Found by a model testing 0.4.0.

**Symptom.** `pwrite` gave `ENOSPC`, and the file was later saved with those bytes.

**Cause.** A write goes to the editor and then to the draft. If the draft had no room, only what had been appended was taken back.

**Fix.** The bytes that a write replaces are read first, and put back if it fails.

**Cost.** Each overwrite in place reads the range first. That is not measured. A failed `ftruncate` or `fallocate` can still take effect.

**Tests.** `TestAnUpdateThatFailsOnAFullDiskChangesNothing`.
