# `recover` never ended after a large move

**Found by** a model testing on real processes. 0.3.0 has it too.

**Symptom.** A laptop moved 4,000 deposited files to the trash, and was lost. `recover` hung with nothing in transit.

**Cause.** `fillHistory` leaves the next batch until a fetch ends. A version whose bytes are here already starts none, so a batch of those stopped the queue.

**Fix.** Only versions that are still lacking count as started.

**Test.** `TestRecoveryTakesMuchHistoryThatNeedsNoFetch`.
