# A synced save waited again after a restart

**Found by** the simulator: seed 7700000002 at de8bb129. A model traced it.

**Symptom.** A save was called synced, and would not have shown on the second device after a power cut. It followed a synced file whose bytes that device lacked, and whose mark it would have forgotten.

**Cause.** A rewrite of a segment, as after an eviction or a torn write, moves each mark into the version that it is for. A replay passes over the versions that the index has already. So a mark that was younger than the index, and older than the rewrite, was read by nobody. The device learnt it again from any member that had it.

**Fix.** A replay takes the mark of each version that the index has as pending.

**Cost.** One more lookup in a replay, for each of those.

**Test.** `TestAMarkOutlivesTheRewriteOfItsSegmentAndAKill`.
