# A starting device ignored a member that was a second away

**Symptom.** Found by a model testing the core of 0.3.0. Two stale laptops started beside a member with a round trip of 1.2 s. For 5 s they served an old file, and denied a synced one.

**Cause.** With no hub, a dial had 0.9 s to be answered.

**Fix.** It has the 2 s that the wait for a newer log has. [The decision](../waiting-for-members.md).

**Test.** `TestAStartWithNoHubOutwaitsASlowRoundTrip`.
