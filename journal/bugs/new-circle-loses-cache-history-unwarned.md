# A new circle lost a cache's history with no warning

**Found by** the tester of upgrades.

**Symptom.** On a cache, `pin /` silenced the warning of `init --new-circle`. No old version could be read afterwards.

**Cause.** Only current files were counted, and a pin fetches no history.

**Fix.** `init` also counts the old versions that only other members hold, warns, and on a terminal asks.

**Test.** `TestSalvagedCacheCountsTheHistoryThatItLacks`.
