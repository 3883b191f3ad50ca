# Former keepers unlocked an evicted laptop

**Symptom.** Found by the tester of hubs. Two hubs were added, a laptop was evicted, and its three keepers were emptied. The two former keepers gave it their pieces.

**Cause.** Former keepers were sent no eviction, and swept only hourly.

**Fix.** Once there has been a policy, a removal goes to every hub. For those that are down then, a former keeper gives its piece only while a present one has a sound piece. An earlier sweep alone would have left the time between `hubs add` and `restore-shares`.

**Test.** `TestFormerKeepersOpenNoEvictedHome`, with the former keepers up and down.

**Cost.** Every hub fetches the log of a circle that has a removal, and hands it back within a minute. A sleeping device whose keepers are all new must wait for `restore-shares`.
