# A backdated join outlasted its sponsor's eviction

**Found by** a model testing 0.4.0.

**Symptom.** A thief set the laptop's clock back, and admitted a machine. It stayed a member through `admin evict --since` and a rescue, and read the next save.

**Cause.** `Loss.late` went by the date in the join, which the thief signs.

**Fix.** A join is early only if a hub, or the evicting device, held it in time: [dating a join](../dating-a-join.md). The owner's command and page now list what goes before they ask.

**Cost.** An honest join with no such witness is evicted too, after a warning.

**Tests.** `TestAJoinCountsFromWhenAHubFirstHeldIt`, `TestARescueEvictsABackdatedJoin`, `TestAnOwnerEvictsABackdatedJoin` and `TestThePageRemovesWhatALostDeviceHasAdmitted`.
