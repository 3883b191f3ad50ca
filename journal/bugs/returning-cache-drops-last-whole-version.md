# A cache that joined again dropped the last whole version

**Found by** the tester of the fixes to joining again.

**Symptom.** A cache joined again, and the only holder of a later edit died. No version could be read.

**Cause.** A successor counted as absent only if the file was pinned, though a cache also fetches what has a single holder.

**Fix.** It also counts while fewer than two members are known to hold it. A purged version can then be back in history.

**Test.** `TestReturningCacheKeepsTheLastWholeVersion`.
