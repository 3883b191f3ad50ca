# A read error that passed cost the last copy

**Found by** the tester of the operator's tools.

**Symptom.** Reads of one pack failed for a moment. No byte had changed, yet the files were gone for good, also after a restart and `verify`.

**Cause.** A chunk that failed once was struck from the table, nothing ever looked at it again, and its pack was collected as garbage.

**Fix.** A pack that has lost a chunk is doubted until nothing is missed. No collection takes it. `verify` and the hourly scrub list again what has become readable. The table is saved as if it knew nothing of that pack, so the next start reads it too, and so does 0.2.0.

**Not covered.** A segment of which only some blocks failed, just while it was replayed, was taken for damaged. See [the later fix](passing-read-error-drops-a-header.md).

**Cost.** While a file stays lost, its pack is neither freed nor skipped at a start. Without `verify` or a restart, the files are unreadable for up to an hour.

**Test.** `TestLastCopyOutlivesReadsThatFailForAWhile`.
