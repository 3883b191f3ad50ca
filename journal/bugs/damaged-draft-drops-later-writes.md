# Damage in the middle of a draft passed for a torn end

**Found by** the tester of the fixes to joining again.

**Symptom.** One flipped bit dropped two durable writes. The draft was deleted, and `export` exited 0.

**Cause.** Reading stopped at any record that did not open.

**Fix.** A state is synced before the next is begun, so a sound end after a bad record, with another record after it, proves damage. The last whole state is saved as before, but the draft stays, also through new keys, and is reported.

That left three kinds of damage passing for a torn end: to a record's length, to the last state, and to the end of the one before it. The later writes were not applied either. So:

- A trailer is written after each sync, and the next state overwrites it. Reading that stops short of a trailer has met damage.
- Past a bad record, the reader tries each offset from which two lengths in a row make sense. What opens is saved as a second file, with `damaged` in its name, since it may lack a write in the middle.

**A wrong turn.** At first every read gave zeros for a block that the disk refused. An unreadable last block then hid the trailer, and passed for a torn end. Only the second file is now read so.

At first the trailer was not synced, so damage to the last state, with a power cut, still looked like a torn end. It is now, unless the disk has no room for it.

**Cost.** One more write of 32 bytes for each state, and a second fsync. Release 0.2.0 takes the trailer for a torn end.

**Test.** `TestDamageIsToldFromATornEnd`, `TestDamageToAnyByteIsReportedAndCostsOneRecord`, `TestUnreadableEndIsNoTornEnd`, `TestDamageToTheLastStateIsReportedAfterAPowerCut`, `TestWritesBeyondTheDamageInADraftAreKept`.
