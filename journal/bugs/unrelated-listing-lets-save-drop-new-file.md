# A listing let a save drop a new file

**Found by** a model testing 0.3.0, in the area of the known limits.

**Symptom.** After any `find`, `echo > f` replaced another device's new `f`.

**Cause.** A file with one version was spared only for ten minutes, and only until anything listed or read it.

**Fix.** Those exceptions are gone: before its first version a file was empty. `cat f; echo x > f` now makes one copy. The tests that listed the directory first now read the file in the process that saves it. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestABlindSaveSparesAFileThatHasJustBeenMade`.
