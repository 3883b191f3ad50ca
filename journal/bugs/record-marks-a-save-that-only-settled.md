# A start marked as firm a save that was never synced

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 4200024756).

**Symptom.** A peer showed a version whose bytes were nowhere, and retired the one before.

**Cause.** The record's firm set also has what settled under a successor, and a start made marks of it all.

**Fix.** It marks none that another of them replaces.

**Again.** That missed a successor which the record lacks, such as a deletion that no member has reported (seeds 8200001479 and 8200073847). The record now takes only what has a mark, what a checkpoint vouches for, and settled versions that need no content. Those last stay because a refill's doubts use the same set. The first fix stays for older records.

**Tests.** `TestTheRecordMarksNoSaveThatOnlySettledUnderAnother`, `TestTheRecordMarksNoSaveThatOnlySettledUnderADeletion`.
