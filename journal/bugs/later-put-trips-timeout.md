# A later import made a large `put` time out

**Found by** the tester of the fixes to commands. [The fix for `--timeout`](timeout-never-fires.md) had caused it.

**Cause.** I had assumed that what is saved later is sent later. But small files overtake a large one, so the link was full of work that the first wait counted for nothing.

**Fix.** All of the bulk lane counts for every wait. Fresh saves still do not. An unbroken import to a member can therefore keep alive a wait that is stuck for another reason, which is the lesser fault.

**Test.** `TestAGaugeMovesWithALaterImport`.
