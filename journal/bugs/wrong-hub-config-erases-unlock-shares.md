# Swapped configurations erased unlock shares

**Symptom.** Found by a model testing the operator's tools of 0.3.0. Five seconds with two hubs on each other's configuration locked sleeping devices out.

**Cause.** A hub drops any piece that was made for another key.

**Fix.** It refuses to start on a home whose pieces were made for another listed hub. Each piece already names its hub, so existing homes need no new record. A copy of a home may still be used.

**Test.** `TestAHubRefusesAnotherHubsHome`.
