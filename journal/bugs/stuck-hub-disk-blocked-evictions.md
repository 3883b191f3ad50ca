# One hub's stuck disk kept an admin from evicting through another

**Symptom.** Found by reading. With two hubs in reach, one of them waiting on its disk, `admin evict` hung for as long as the
disk did. It had signed nothing, though the other hub could have delivered the eviction.

**Cause.** An admin first asks for the circle, and waits for two answers. A hub answers only when what it lists is durable, but
keeps up its heartbeat meanwhile, and only a lost heartbeat ended the wait.

**What let it in.** The test of a stuck disk stopped it when it had nothing to write, so the question was answered at once.

**Fix and test.** After one answer a call waits 7.5 s for the second, as it does for a frozen hub. The eviction is then signed,
delivered and `pending`. `TestAStuckDiskOnOneHubOfTwoLeavesAnEvictionPending` failed before that.

The limit widened another gap. An audit took one hub's word that it was whole, and could then get its list from an emptied hub
alone. Both must now come from one hub, which `TestNoAuditFromAnEmptiedHubBesideOneThatIsStuck` holds.
