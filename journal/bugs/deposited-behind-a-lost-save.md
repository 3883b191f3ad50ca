# A save that followed a lost one was called deposited

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 4200082621).

**Symptom.** It was recovered, and never showed.

**Cause.** A device shows its own changes at once, and the verdict took that for what another would show.

**Fix.** `firm.WouldWait` works it out from the headers and contents that are elsewhere.

**Test.** `TestASaveThatShowsOnlyHereIsNotDeposited`, `TestWouldWaitAgreesWithAFreshDevice`.
