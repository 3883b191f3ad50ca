# Removing its keepers made a sealed laptop look unsealed

**Symptom.** Found by a model testing 0.3.0 and its fixes. Once all three keepers of an evicted laptop had been removed, `sealed_by_eviction` said `no`.

**Cause.** With no account left, admins could not tell it from a device that never took up the policy, and chose that.

**Fix.** With no account, the answer is `unknown` if enough hubs for an unlock have been removed since both the policy began and the device last ran.

**Test.** `TestRemovingAllItsKeepersDoesNotUnsealAHome`.
