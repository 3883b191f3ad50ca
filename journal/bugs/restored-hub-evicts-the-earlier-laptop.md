# A restored hub had the earlier laptop evicted again

**Symptom.** Found by the tester of the fixes to hubs. The only hub was restored from before Ann replaced her `laptop`. With her devices off, `evict ann laptop` was accepted for the old one, and the lost replacement stayed.

**Cause.** The hubs' memory was consulted only for a device that seemed to be out already.

**Fix.** The command asks for the id if the member joined before the hubs' loss, and no member has connected since. That also covers a log which came back from a ledger.

**Test.** `TestANameIsNotTakenFromALogThatMayBeOld`.

**Cost.** After a blackout, a sleeping circle's device needs its id, which the refusal shows. An eviction by name takes one more round trip if no member is online. It was not timed.
