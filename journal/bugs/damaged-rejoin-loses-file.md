# Joining the same circle again dropped files that still read

**Found by** reading the fix for a new circle, which left it.

**Symptom.** One block of a segment was zeroed, and every file still read. The device was evicted and joined again, and the files that only it had were gone.

**Cause.** As [for a new circle](new-circle-drops-readable-files.md), an earlier tenure is replayed from its segments alone. The repair was left out here, because it says a whole chain again, and the echoes of files that the circle had since deleted or edited would have come back.

**Fix.** `join` repairs the index first if something is damaged that no member is known to hold. An echo in an earlier tenure counts as known if the circle has its original. Without that second part, the test gets back a deleted file and a stale conflict copy.

**Not chosen.** Counting an original that a checkpoint has forgotten as known. An echo is also the answer to a false checkpoint, and may then be the only copy. So after such a repair a file that was deleted long ago can come back.

**Cost.** A `join` of the same circle reads the segments once more.

**Test.** `TestJoiningAgainKeepsWhatOnlyTheTableKnows`.
