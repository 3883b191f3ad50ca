# Ending an enrolment shut out a circle that the hubs had lost

**Symptom.** Found by the tester of hubs. After the hub was emptied, `enrolments end` left an honest circle refused for good.

**Cause.** The notice keeps only the circles that hubs have, and a hub stored no other afterwards.

**Fix.** The hub now knows how far back its disk goes: see [offboard-misses-sleeping-circle](offboard-misses-sleeping-circle.md). The command exits 3, the hub stores the circle, and a second run keeps it.

**Test.** `TestAnEndingCanKeepACircleThatTheHubsHadLost`.
