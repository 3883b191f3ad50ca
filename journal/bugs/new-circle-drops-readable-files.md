# A new circle dropped files that still read

**Found by** the tester of the operator's tools.

**Symptom.** One block of a segment was zeroed. Every file read, from the index's table, and `init --new-circle` gave no warning. After the next start one file was gone and another was old.

**Cause.** An earlier tenure is replayed from its segments alone, while the check before the move looked at the table. The ignored files had a repair for this, which missed a segment that was empty or absent.

**Fix.** `replica.Mend` audits the segments before a home enters another circle, and before the ignored files get new keys. What only the table knows is said again, as a running device does when no member supplies an envelope. An evicted device does so too, wrapped for itself alone. If the repair fails, as on a full disk, `init` and `join` ask first. A lost version that has been said again is no longer reported by `verify`.

**Not chosen.** Reading the old table in the new tenure. Its key would have to outlive the keys that a renewal is meant to end.

**Left.** Joining the same circle again was [seen to later](damaged-rejoin-loses-file.md).

**Cost.** `init --new-circle`, a join of another circle and a renewal read the segments once more.

**Test.** `TestNewCircleKeepsWhatOnlyTheTableKnows`.
