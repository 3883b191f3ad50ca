# A cache kept part of a fetch that it had given up

**Found by** the tester of the fixes to copies.

**Symptom.** A cache of 1 MB stored up to 2.5 MB for good, and `status` gave no reason.

**Cause.** Giving up a fetch started a collection at once. The chunks that were still on their way came after it, and were too few to call for another.

**Fix.** A second collection follows ten seconds after the last fetch was given up.

**Cost.** That collection. Chunks that take longer still to come wait for the next, as do those of a run that stops first.

**Test.** `TestCacheFreesWhatComesAfterItHasGivenUpAFetch`.
