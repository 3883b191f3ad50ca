# A kill during the `put` of a unit started endless writing

**Found by** a model testing 0.3.0, in units.

The next start ended the unfinished directory, and then its own notes for ever. The cause and the fix are those of [the same unit put apart](same-unit-put-apart-makes-endless-storm.md).

**Test.** `TestTheChoresOfALargeUnitWithNoFamilyComeToAnEnd/unfinished`.
