# A deposited edit rested on a copy that its holder freed

**Found by** models testing 0.4.0, in nine scripts.

**Symptom.** A laptop deposited a small edit of a large file, said "Safe to close the lid", and was lost. The desktop then freed the version that the edit built on, and `recover` failed for good. That took any of: an eviction before `recover`, a kill within 15 s of sharing the file, an offline purge, a keeper that lagged, or a restore that built on the desktop's history.

**Cause.** The holder freed a version unless it had evidence that an unread edit might need it. An eviction, a kill or a lagging keeper voids that evidence.

**Fix.** An edit is called deposited only when the depot has all of its bytes. [The design](../whole-deposits.md) has the options and the costs.
A wait now covers all that its versions follow, which also ends a wait that hung behind a draft.

**Tests.** `TestADepositedEditNeedsNoMembersCopy`, `TestADepositedRestoreNeedsNoMembersHistory`, `TestAnEditArrivesThoughTheLidClosesBeforeItsRest`, `TestOnlyTheFirstEditSendsTheWholeFile`, `TestTheRestOfALargeEditWaitsForACommand`, `TestAWaitForARestPassesToTheNextEdit`, `TestAWaitFailsAtOnceIfTheRestDoesNotFit`, `TestAWaitFailsOnceAFileHasFilledTheDepotWithParts`.
