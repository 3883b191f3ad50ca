# Two ways to stay stuck after a full disk had room again

**Symptom.** In about 1 simulated schedule in 800, a device with free space never fetched again, or rewrote its
reserve file in a loop.

**Cause.** An eviction or rewrap that found the disk full spent the reserve and succeeded. That stopped new content
but told upkeep nothing, so nothing refilled the reserve. Separately, upkeep gathered its errors, refilled the
reserve, and only then acted on them, so a returning device's earlier "disk full" marked the fresh reserve short
again.

**What let it in.** Fullness is recorded in two places, the store's reserve and the replica's flag, and only a
failing write kept them in step.

**Fix and test.** The replica looks at the reserve after writes that succeed too, and upkeep acts on its errors
before the refill. The simulator's full disks hold it: every member must catch up once there is room.
