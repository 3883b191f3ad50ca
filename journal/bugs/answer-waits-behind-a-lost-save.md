# A courier never carried the answer that would have freed a lost save

Found by the simulator, in seed 7710011098 at ed169b7b.

**Symptom.** In a circle that meets in pairs, two devices never caught up.

**Cause.** An author waives its lost save once all members have answered. The courier refused one member's answer, since that member had marks for versions which were pending on the courier, behind that very save.

**Fix.** Such a mark holds up no answer, if the courier has heard it and has the content. The first fix did not ask for the content. But the courier does not pass these marks on, so the author could have had the answer and no way to learn that the version is synced.

**Test.** `TestAMarkThatWaitsBehindALostSaveHoldsUpNoAnswer`. The seed passes on its commit with the fix.
