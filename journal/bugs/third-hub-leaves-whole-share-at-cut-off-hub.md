# A third hub left a whole share at a hub that was cut off

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. After an accepted eviction, the laptop opened through one listed hub.

**Cause.** That hub kept the list of two, under which it needs no other. The other two could now accept an eviction without it.

**Fix.** Shares are split only when every hub that holds them whole answers. Otherwise the command refuses, unless the admin gives that hub up with `--without`. [Changing hubs safely](../changing-hubs.md) has the options.

**Test.** `TestAThirdHubWaitsForBothThatHoldWholeShares`.

**Left.** A hub that is cut off between that answer and the new list is only named, with exit status 3. One that is given up with `--without` keeps its shares until it is [removed](unreached-hub-keeps-its-shares.md).
