# A write that failed for want of room was applied

Found by a model testing 0.4.0.

**Symptom.** `pwrite` gave `ENOSPC`, and the file was later saved with those bytes.

**Cause.** A write goes to the editor and then to the draft. If the draft had no room, only what had been appended was taken back.

**Fix.** The bytes that a write replaces are read first, and put back if it fails.

**Cost.** Each overwrite in place reads the range first. Overwriting 200 MB took the device 2.8 s of CPU, against 2.1 to 2.5 (three runs each, on a busy machine). `ftruncate` and `fallocate` [needed another fix](failed-truncate-took-effect.md).

**Tests.** `TestAnUpdateThatFailsOnAFullDiskChangesNothing`.
