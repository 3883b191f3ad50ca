# A log from the ledger locked out a later member

**Symptom.** Found by the tester of hubs. After a blackout the only member never unlocked, however often `restore-shares` ran.

**Cause.** A locked home's log was taken only by a hub that had none, and the ledger had put back one from before the join.

**Fix.** A plea's log is heard as a running device's is, by the same function as a deposit's.

**Test.** `TestAMemberThatJoinedAfterTheLedgersLogUnlocks`.
