# A lone rescued machine waived a lost save a second too late

**Symptom.** Seed 9130000013 of `mishap-three`: a program's save showed while its earlier one was neither there nor given up.

**Cause.** The machine took back an inventory's mark at once, and left the waiver to the rule for any lost save, which asks twice more.

**Fix.** If another's change rests on the lost saves, it writes their waivers first. If it cannot write, it takes nothing back.

**Tests.** `TestALoneMachineWaivesALostSaveAsItTakesItBack` in `internal/replica`, and the seed in `test/sim`.
