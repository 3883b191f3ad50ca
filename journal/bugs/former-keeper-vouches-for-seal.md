# A former keeper vouched for a seal that had been broken

**Symptom.** Found by the tester of hubs. A laptop with an offline allowance was listed as sealed, after the two keepers that gave it were emptied.

**Cause.** Any hub with an account counted, though a former keeper hears of no allowance.

**Fix.** Only present keepers count.

**Test.** `TestAFormerKeeperDoesNotVouchForASeal`.

**Cost.** A sleeping device with two new keepers is `unknown` until it has run.
