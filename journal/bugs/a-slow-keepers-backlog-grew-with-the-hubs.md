# A slow keeper's backlog of offers grew with the number of hubs

**Found by** reading, after a heap profile of a swamped hub had 41 MB of offers from two others.

**Symptom.** Each other hub may have 16 MiB of offers unanswered, and the receiver kept them all. Among 80 hubs that is 1.2 GB, by arithmetic.

**Fix.** Past 128 MiB in all, an offer's frames are dropped, and it is answered as not level. A visit follows.

**Cost.** A visit is dearer than an offer, though it serves for all of a circle's.

**Test.** `TestASlowKeepersBacklogOfOffersHasABoundAndItCatchesUp`.
