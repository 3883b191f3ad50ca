# The only hub refused a second admin's eviction after a loss

**Found by** the tester of the fixes to hubs. The only hub lost its disk, and a second admin's `refill` exited 1. The devices came back, and the evicted laptop read a new file.
In a new organisation, that admin could not enrol or offboard until the root key's home had called.

**Cause.** The fix of [emptied-hub-obeys-revoked-admin](emptied-hub-obeys-revoked-admin.md) had the only hub refuse other admins until a member came, and keep nothing. It counted on an open console to try again.

**Fix.** That part is undone, so the older bug is open again for the only hub. It takes a revoked admin who acts, and an old configuration. This one took only a lost disk. [Receipts later fixed both](../uninformed-hubs.md).

**Not tried.** The hub could keep what it refuses, and judge it when the first member comes. That needs a new store for records and notices, and admins' commands that can report such a state.
A member that had missed the revocation would still let it through.

**Test.** `TestTheOnlyHubTakesAnyAdminsLedgerAfterALoss`. The test of the undone wait went with it, and a script among the open bugs takes its place.
