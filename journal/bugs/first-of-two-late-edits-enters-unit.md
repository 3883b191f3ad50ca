# The first of two late edits entered a unit

**Found by** a model testing the fixes to units, in schedule 2002 of `TestAPlainChangeStaysOutOfAUnitThatWasMadeApart`. It was not tried on real processes.

**Symptom.** One device made a directory a unit, while another saved a file in it twice. The maker's side then had the first of those saves, with its own file as a conflict copy.

**Cause.** Only the second save was held back as late. The first was let in, since it had been replaced, but its removal was held back with the second.

**Fix.** A late version that has been replaced leaves as it enters. No late change shows in the unit's state.

**Test.** `TestNeitherOfTwoLateEditsEntersAUnit`.
