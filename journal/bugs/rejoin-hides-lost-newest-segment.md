# Joining again said nothing of a lost newest segment

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too.

**Symptom.** A device saved five files offline, was killed, and lost its newest segment. `export` exited 1, but `join` said nothing, and then `verify` and `status` found nothing wrong.

**Cause.** Only `Incomplete` looked at `LostEnd`, and a return to the same circle does not ask it.

**Fix.** `join` warns before it changes the keys, and on a terminal asks whether to go on. The files cannot be brought back: their keys were in the segment.

**Not chosen.** A forfeit, which would fail a later `verify`. Nothing says which versions the segment had, so it would also fail when the members have supplied them all.

**Left.** The next segment takes over the note, so a home that has written one since the loss gives no warning.

**Cost.** None: `join` already opened the home.

**Test.** `TestJoiningAgainWarnsOfALostNewestSegment`.
