# `sync` kept failing after the depot was turned off

**Found by** [a second reading](../fixes-read-again.md) of the fix that has `sync` poll the keepers. No release had it.

**Symptom.** After `admin policy --depot-size 0` on a busy depot, `sync` exited 3 for as long as a member was away.

**Cause.** A keeper held the other keepers' parcels to the size, as it does new deposits. If they differed as the size fell, no visit ended whole, so no poll was answered.

**Fix.** [What another keeper has taken has the room of the default size](../sync-and-keepers.md#when-the-size-falls). With real processes the stall showed in 7 of 32 runs before, and in none of 32 after.

**Test.** `TestAPollBringsWhatWasDepositedBeforeTheSizeFell`.
