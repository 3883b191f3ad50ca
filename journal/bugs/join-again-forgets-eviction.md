# Joining again forgot an eviction

**Found by** the tester of circles.

**Symptom.** A held device joined again through a member that had not heard of the eviction. It took the stolen laptop for a member, and sent it new files.

**Cause.** `Join` replaced the home's log with the sponsor's.

**Fix.** It merges the two, with both of the home's copies. That also keeps a `leave` made offline. If the merged log makes the invite void, `join` fails and the home keeps its keys.

**Test.** `TestJoinKeepsAnEvictionThatTheSponsorHasNotHeardOf` and `TestJoinRefusesASponsorThatTheHomeKnowsToBeEvicted`.
