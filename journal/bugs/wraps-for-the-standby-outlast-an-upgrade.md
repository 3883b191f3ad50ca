# Wraps for a standby outlasted an upgrade

**Found by** reading (K56), and shown by a model testing 0.4.0.

**Symptom.** A member that ran 0.3.1 for a moment wrapped its whole store for the standby. Back on 0.4.0, those wraps stayed until the log next changed.

**Cause.** The rewrap went by a segment's epoch alone.

**Fix.** At a start, a segment whose table names a standby counts as stale.

**Test.** `TestWrapsThat031HasMadeForAStandbyGoAtTheUpgrade`.
