# A hub that had never filled could not be removed

**Symptom.** Found by the tester of known limits. `hubs remove` refused, for fear of a last copy.

**Cause.** It never asked whether that hub held anything.

**Fix.** A hub with no circles may go.

**Test.** `TestAHubThatNeverFilledCanBeRemoved`.
