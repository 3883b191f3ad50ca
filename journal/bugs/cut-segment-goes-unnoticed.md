# A newest segment that has lost its end goes unnoticed (open)

**Found** while fixing [the loss of a whole one](export-misses-lost-newest-segment.md).

**Symptom.** A device saves five files offline and is killed, and its newest segment is then truncated. Three files are gone, and `export` and `verify` succeed.

**Cause.** The marks go with the envelopes, and neither the index nor a member had the saves yet. What is left is just what a power cut leaves of a write that was never called saved.

**Fix.** None has been built. The durable length has to be kept outside the segment.

- Made durable before the answer, that is a second fsync in every save.
- Put in the name of the `.newest` note after each commit, it needs no fsync, but is a change of a directory for each save. Each rewrite, reseal and cut after a failed fsync shortens a segment on
  purpose, and would have to lower the note first, or a crash would pass for damage. That was too much to change with no time to test it.

Either would only report the loss, since the files' keys were in the part that is gone.

**Test.** `test/known/testdata/cut-segment-goes-unnoticed.py`, expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
