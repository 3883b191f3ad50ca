# A hub that was only stopping disowned its deposits

**Found by** a model repeating the test of [the fix before this one](safe-on-a-depot-that-was-removed.md). No release had it.

**Symptom.** In one run of 20, `status` called a deposited file "only on this device" after its hub had stopped cleanly.

**Cause.** As read from the code, and not traced: a stopping hub can end a conversation with `Unavailable`, and the device took that to mean that it has no depot.

**Fix.** Deposits stop counting only if the keeper says so again on the next call, which a stopped hub does not answer.

**Test.** `TestADepositIsNotSafeOnceItsDepotIsRemoved`, which shows it only by chance.
