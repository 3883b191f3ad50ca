# A put after one that had not waited brought files back

**Symptom.** Found by the tester of the fixes to commands. A tree was put with `--wait saved`, and synced a moment later. Another device renamed a
file. A put of the untouched tree brought the old name back.

**Cause.** A [note says that its put was not synced](put-again-skips-lost-save.md), and nothing corrected that later. It was also set on files
that the put had not changed. The old name's history lacks a renamed file's bytes, so the save passed for a lost one.

**Fix.** Only what a put wrote is marked. `checkout/awaited.go` looks at such puts every five seconds and before each `put`, and clears the
mark once they are synced. A goroutine that waits for each was the first plan, but a wait ends the replica's batching of saves at every
change, for as long as the device is alone.

**Test.** `TestPutThatWasSyncedLaterIsNotSavedAgain`.

**Left.** The list is in memory, and holds 64 puts. If the device stops before it has seen the sync, the mark stays until a later `put` or
`get` of that file, and the old name can still come back. Nothing is lost by that.
