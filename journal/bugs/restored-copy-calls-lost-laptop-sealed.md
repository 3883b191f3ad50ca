# A restored copy made a lost laptop look sealed

**Symptom.** Found by a model testing the operator's tools of 0.3.0. `admin evict` said "Its disk is sealed", and the laptop opened with no network.

**Cause.** The copy took and ended an allowance of its own, and renewed its keys. Hubs keep one seal for each device, so that covered the original's allowance.

**Fix.** A copy's word never closes a break that the original has noted. The copy says what it is with each deposit, and the keepers decide, since only they know whether the original has renewed since.

**Test.** `TestACopysNewKeysDoNotSealTheOriginal`.

**A copy that took up the policy first** did the same, for a home that had never had a share. It now says so in its first deposit, and the keepers note a break unless they have the device as sealed already. `TestACopyThatTakesUpThePolicyFirstDoesNotSealTheHome` shows it.

**Cost.** A home that was moved to a new disk before the policy counts as unsealed until it joins again. That had been the reason to leave this. But nothing tells it from a copy whose original is in a thief's bag, and `no` is the safe error.
