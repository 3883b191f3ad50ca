# A local deletion made a stale editor's read forgotten

**Symptom.** Found by the tester of the mount. An editor read `f`, another program deleted it, and another device's edit brought it back.
The editor's save left no conflict copy.

**Cause.** A name's records were cleared when its file left, and put back only by a local save within a minute.

**Fix.** The records of programs that still run stay, as do those of a running shell's children. They are marked, so that the next local
file at that name counts as known to them. Keeping every record would let temporary files fill the memory, so a file's own maker, and
programs that have ended, are still forgotten.

**Test.** `TestSightingsFollowTheFileAndThePath`.
