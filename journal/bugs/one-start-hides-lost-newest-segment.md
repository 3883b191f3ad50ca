# One start hid the loss of the newest segment (partly open)

**Found by** the tester of the fixes for old stores. 0.2.0 has it too, and [59421f27](rejoin-hides-lost-newest-segment.md) missed it.

**Symptom.** A device saved five files offline, was killed, and lost its newest segment. It started, heard of its eviction, and was stopped. `export` and `join` then gave no warning: 4 of 4 runs.

**Cause.** The loss counted only after an unclean stop, since the index that a clean stop saves has all that the segments had. That is not so of a segment that was already gone.

**Fix.** A device with other members notes the loss in an empty file, `N.missed`. `export` and `join` heed that until there is a later segment.

**Still open.** A run that writes a segment ends the warning, and `verify` and `status` say nothing of it on a device that has other members. Nothing says which versions the segment had,
so a warning that lasted would also be given after the members had supplied them all. The files cannot be brought back in any case: their keys were in the segment.

**Cost.** One empty file and one fsync of a directory, after such a loss. The warning can be [a false alarm](caught-up-home-fails-export.md).

**Test.** `TestJoiningAgainWarnsOfALostNewestSegment`. `test/known/testdata/later-save-hides-lost-newest-segment.py` shows the rest, and is expected to fail.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.
