# A repeated mkdir said synced with one copy

**Symptom.** Found by the tester of commands. With the peer off, `mkdir -p` exited 3, and then 0.

**Cause.** A directory that existed gave the wait nothing to wait for.

**Fix.** `Plan.Mkdir` lists its versions as kept.

**Test.** `TestRepeatedMkdirWaitsForItsSecondCopy`.

**Left.** A repeated `rm -f` or undo still exits 0, having no version to name. A script shows it.

**Weighed for that.** Ending with a `sync` would make `rm -f` of a missing path wait for unrelated files. To wait for the deletion alone, the API would have to be told of `-f`, and history would have to keep that deletion.
