# The first eviction after one hub became three did not wait for the new ones

**Found by** the tester of the operator's tools. 0.2.0 has it too, and [an earlier fix](admin-misses-newly-listed-hub.md) missed it.

**Symptom.** With all hubs up, and the new ones 200 ms away, another admin's first `evict` said "from 1 of 3 hubs", and signed on what that one knew.

**Cause.** A round that learns of more hubs starts again, but kept the old list's quorum of 1. So it waited only 150 ms after the old hub's answer.

**Fix.** Such a round always waits for two. With one hub it ends at that hub's answer, as before.

**Test.** `TestAFirstEvictionWaitsForHubsThatJoinedTheOnlyOne`.

**Cost.** That command waits for a second hub, as every later one does.
