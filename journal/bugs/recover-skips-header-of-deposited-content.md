# `recover` skipped a header whose content a member had deposited

**Found by** a model, with `TestUnitsWithADepot` (7000517, 7007477 and 7009607).

**Symptom.** `recover` said that something was missing, and took none of the later changes of that chain, though the depot had all. It needs no unit.

**Cause.** A version did not count as left if a member's parcel had its content. But a member deposits no header that the depot already has, so that was only in the removed device's parcel.

**Fix.** It counts as left until its header is here, or in a member's parcel.

**Test.** `TestRecoveryTakesAHeaderWhoseContentAMemberHasDeposited`.
