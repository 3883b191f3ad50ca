# An offboarding's error about another name hid one about absent hubs

**Symptom.** Found by a model reading the code. An admin who was told to offboard a second name was not told that the first one's evictions were still pending.

**Cause.** `Offboard` returned only the first of the two errors.

**Fix.** It gives both. The second is only text: wrapped, it would make the console and the API take the whole for something that waiting settles.

**Test.** `TestOffboardingTellsOfAnotherNameAndOfAbsentHubs`.
