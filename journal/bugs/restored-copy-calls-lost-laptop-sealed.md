# A restored copy made a lost laptop look sealed

**Symptom.** Found by a model testing the operator's tools of 0.3.0. `admin evict` said "Its disk is sealed", and the laptop opened with no network.

**Cause.** The copy took and ended an allowance of its own, and renewed its keys. Hubs keep one seal for each device, so that covered the original's allowance.

**Fix.** A copy's word never closes a break that the original has noted. The copy says what it is with each deposit, and the keepers decide, since only they know whether the original has renewed since.

**Test.** `TestACopysNewKeysDoNotSealTheOriginal`.

**Left.** A copy that is the first to take up the policy still makes the device look sealed. Refusing that would leave every home that was ever moved to a new disk unsealed for good.
