# A restored home forgot that it was one when it was restarted

**Found by** reading (K27), and shown by a model testing 0.4.0.

**Symptom.** A home that was put back from a backup, started, stopped and started again served an old file beside a member that had the new one.

**Cause.** Its first run ends its being a copy, since each run of a copy begins a new line in its units. The long wait to be dialled hung on the same flag.

**Fix.** The wait has a flag of its own, the empty file `unmet`, which is written before the record. It goes once a member or a hub has answered, or a run has waited the whole 33 s. The root record's flags have no spare bit that 0.4.0 would accept.

**Test.** `TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy`.
