# A restored hub had the earlier laptop evicted again

**Symptom.** Found by the tester of the fixes to hubs. The only hub was restored from before Ann replaced her `laptop`. With her devices off, `evict ann laptop` was accepted for the old one, and the lost replacement stayed.

**Cause.** The hubs' memory was consulted only for a device that seemed to be out already.

**Fix.** A name is refused if the hubs have lost records since the circle's enrolment, and no member has connected since. The error gives the id, by which the eviction goes through with a warning.

This was tried once before and undone, since `TestPowerCutsLoseNoAcceptedEviction` then failed. That test copies the hubs' homes to new disks, and evicted by name while all devices were off, which is the
bug's own sequence: a hub cannot tell a move from a restore. Going by the age of the copy would only have been a guess. The test now evicts by id, and checks what it did before.

**Test.** `TestANameIsNotTakenFromALogThatMayHaveLostItsEnd`.

**Cost.** After the hubs move to new disks, a circle that has been off since needs ids, in lists too.

**Left.** Any member's visit ends the doubt, though that member may be as far behind as the hub. That was [fixed later](stale-member-lets-restored-hub-evict-wrong-laptop.md).
