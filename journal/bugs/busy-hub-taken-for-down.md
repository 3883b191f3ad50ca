# Emptied hubs took a busy hub for a dead one

**Symptom.** Two hubs restarted with empty disks while the third was dropping connections. They called themselves ready
after two seconds, and told a device that had missed an eviction that it was up to date.

**Cause.** A starting hub waited until each other hub had been pulled from or had failed. A connection dropped under load
counted as a failure, and so did a pull from a hub that was just as empty count as a refill.

**What let it in.** Shedding and refilling were each right alone, and they meet exactly when hubs fail: the survivor is
busy because the others went down. It was found by reading the two together, and then reproduced.

**Fix and test.** A hub says in each comparison whether it is ready. Until a ready one has been pulled from, a hub that
accepts connections and then fails is waited for, up to 30 s (0d83fc0). `TestEmptiedHubsWaitForOneThatIsOnlyBusy` failed
before that.
