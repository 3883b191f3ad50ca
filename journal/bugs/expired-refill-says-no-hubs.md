# An expired admin's refill denied what it had delivered

**Symptom.** Found by a model that tested the fixes to 0.3.0. `admin refill` brought the evictions back to emptied hubs, said "on 0 hubs", and exited 1.

**Cause.** The hubs refuse to compare registers with an expired key, and that refusal counted as a failure of the whole.

**Fix.** Those hubs are counted. The command exits 3, and says that no notice was delivered and how to renew. It does not succeed, since the hubs may still lack this admin's offboardings.

**Test.** `TestAnExpiredKeysRefillSaysWhatItDelivered`.
