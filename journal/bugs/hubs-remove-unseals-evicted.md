# `hubs remove` reopened an evicted laptop

**Symptom.** Found by the tester of hubs. The two hubs that had an eviction were lost, and removed. The laptop then unlocked from the third.

**Cause.** Changing hubs ran all of `restore-shares`, unasked, on the word of whatever hubs were left.

**Fix.** It moves only a share that the hubs could give back as they are, just before or after the change. An accepted eviction leaves one piece at most, so that needs nobody's word.

**Test.** `TestRemovingLostHubsOpensNoEvictedHome`.

**Cost.** After two keepers are lost, members need `restore-shares`, as the manual says.
