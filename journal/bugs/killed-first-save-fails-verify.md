# A kill in a circle's first save failed `verify` (partly open)

**Found by** the tester of the fixes to `verify`. The alarm came from [an earlier fix](verify-passes-after-losing-newest-segment.md). 0.2.0 has neither fault.

**Symptom.** In a circle of two with no files and B off, A is killed during its first large `put`. A is then `catching-up`, `ls` fails, and `verify` said that the store had lost synced changes: 3 of 3 runs.
Nothing was ever saved.

**Cause.** `doubtStore` takes packs with no header for an emptied store, and `verify` reported that guess.

**Fix.** `verify` leaves the guess out if the store was filled, no segment is known to be gone, and the home's own watermark is reached.

**Left.** A is still `catching-up` until it has met a member. The guess also keeps a store from denying files and collecting their chunks, and a watermark lags, so it stays for those.
`verify` still fails in that run if the kill came before the first watermark was written, about a second after the devices first met, since the home then looks like an emptied one of 0.2.0.
The script kills that early. With a pause of 3 s before the save, `verify` passes.

**Test.** `TestVerifyTellsAKilledFirstSaveFromALostOne`, and for what is left `test/known/testdata/killed-first-save-fails-verify.py`, expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
