# A sealed save is drafted for a newcomer without end

**Symptom.** After a join, a device deposited and withdrew one draft 200 times a second, until the newcomer had collected it. The simulator's `tight-late` found it.

**Cause.** A version of a file that is saved often was sealed for the old members, and due for the newcomer. It went as a draft, was withdrawn because it was sealed, and was due again.

**Fix.** Only what is not yet deposited goes as a draft.

**Test.** `TestASealedSaveIsNoDraftForANewcomer`.
