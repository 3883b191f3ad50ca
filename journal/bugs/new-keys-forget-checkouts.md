# New keys forgot what local copies had started from

**Found by** the tester of upgrades, and by the tester of circles.

**Symptom.** After joining again, a `put` of an untouched copy replaced another device's edit, with no conflict copy.

**Cause.** `checkouts` and `undos-1` were keyed by the KEM key, which `join` and `init` replace. The records no longer matched, and passed for absent.

**Fix.** The new keys carry those two derived keys along. Carrying the old KEM key would have kept its wraps open for good.

**Cost.** Whoever had the old keys, and gets this disk again, can still test a guess at a copied path, or forge an open undo. A home that joined again under 0.2.0 has lost its records already.

**Test.** `TestPutOfAnUntouchedCopyDropsNoEditAfterJoiningAgain` and `TestRecordsOfTheHomeOutlastNewKeys`.
