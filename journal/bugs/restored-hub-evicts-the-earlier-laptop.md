# A restored hub had the earlier laptop evicted again

**Symptom.** Found by the tester of the fixes to hubs. The only hub was restored from before Ann replaced her `laptop`. With her devices off, `evict ann laptop` was accepted for the old one, and the lost replacement stayed.

**Cause.** The hubs' memory was consulted only for a device that seemed to be out already.

**Fix.** None: this is open. One was tried and undone. It asked for the id if the member had joined before the hubs' loss, and no member had connected since. That ended the fault, but `TestPowerCutsLoseNoAcceptedEviction` then failed now and then. That test copies the hubs' homes to new disks, and evicts by name while all devices are off. A hub cannot tell such a move from a restore, so the rule refused ordinary evictions in every sleeping circle after one. Going by the age of the copy would only have been a guess.

**Test.** None.
