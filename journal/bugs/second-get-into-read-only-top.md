# A second get into a read-only directory failed

**Symptom.** Found by the tester of situations from public reports. It gave "permission denied" to a user who is not root.

**Cause.** Only the directories below the top were opened up.

**Fix.** The top is too, and gets its mode back.

**Test.** `TestReadOnlyTargetIsOpenedUpMeanwhile`.
