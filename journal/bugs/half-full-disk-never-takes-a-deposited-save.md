# A half-full disk never took a deposited save

**Symptom.** Found by a model testing the core of 0.3.0. A laptop deposited a draft, and was lost while sending the next. The desktop, with ample room, stayed at the version before both.

**Cause.** A waiting version went to the queue for history as soon as a header replaced it, though that one's content was nowhere.

**Fix.** Once nothing else is on its way, the latest waiting versions that a peer has are fetched, whatever the limits on history.

**Test.** `TestADepositedSaveIsFetchedThoughItsSuccessorNeverComes`.
