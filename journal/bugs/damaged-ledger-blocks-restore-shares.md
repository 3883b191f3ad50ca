# One damaged ledger file stopped `restore-shares` for everyone

**Symptom.** Found by the tester of the operator's tools. After a blackout the command said "no hub answers", and no sleeping device could unlock.

**Cause.** A damaged entry was an error of the hub's refill, and so each hub counted as absent.

**Fix.** The ledger notes the damage apart. `refill` reports it, and `restore-shares` leaves out only that circle's lost shares. Ignoring the entry would not do: it may be the eviction of one of those devices.

**Test.** `TestADamagedLedgerEntryHoldsUpOnlyItsOwnCircle`.
