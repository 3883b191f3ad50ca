# A restore changed a unit under a program that was writing there

**Found by** a model, on real processes.

**Symptom.** `restore --at` exited 0. The program then saved its open file, which left a mixture.

**Cause.** A program's hold kept out only other devices' changes.

**Fix.** A restore or undo that would change a held unit leaves it alone, lists it as `busy`, and fails.

**Test.** `TestARestoreLeavesAUnitAloneWhileAProgramIsAtWork`.
