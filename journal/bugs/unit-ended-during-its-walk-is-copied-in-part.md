# A unit that ended during its walk was copied in part

**Found by** a model that checked a record of clients' requests, with five devices at work in one unit.

**Symptom.** A side lacked a file that nobody had deleted (K5). Both times it was in a subdirectory, which is walked last.

**Cause.** The walk for a copy pauses. Another device's copy and its end of the old directory could both arrive meanwhile. An end leaves the line as it was, and a unit with nothing left is not hidden, so `copyShown` saw no change. It sealed what it had walked so far as the whole state.
This was worked out from the records and shown in a test. That it caused those two cases is not proven, and a third does not fit: there the copy lacked `b` but had `hold`, which is walked later. That has [another cause](unit-side-lacks-a-file.md).

**Fix.** A unit is copied only if it still shows when the walk is over. Copies that lack a file are not mended.

**Test.** `TestAUnitThatEndsDuringItsWalkIsNotCopiedInPart`.
