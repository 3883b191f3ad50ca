# Two devices that collected a checkpoint waited for each other

Found by the simulator, in seed 7800004061 at 1f58a3c9.

**Symptom.** Two new devices collected some history and then a checkpoint, while in reach of each other. The depot had everything, and a deposited save showed on neither.

**Cause.** Each had a bare header, and needed someone's word that no more was to come. The depot's word counted only with no member in reach, and the member in reach was waiting for the same.

**Fix.** The depot's word counts whoever is in reach.

**Test.** `TestTwoCollectorsOfACheckpointDoNotWaitForEachOther`.
