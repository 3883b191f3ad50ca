# A cache took nothing over from a leaver if two offline members had the file

**Found by** the tester of the fixes to copies.

**Symptom.** `leave` waited 30 s and failed, though a cache with room was online.

**Cause.** The leaver counted no offline holder, and the cache counted all of them.

**Fix.** The cache also fetches what a leaver has and no other member in reach has.

**Test.** `TestCacheTakesOverWhatTwoOfflineMembersHold`. `TestLeavingWhileTheOtherHolderIsOff` has the case of renamed files and one holder.
