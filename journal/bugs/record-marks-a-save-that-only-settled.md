# A start marked as firm a save that was never synced

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 4200024756).

**Symptom.** A peer showed a version whose bytes were nowhere, and retired the one before.

**Cause.** The record's firm set also has what settled under a successor, and a start made marks of it all.

**Fix.** It marks none that another of them replaces.

**Test.** `TestTheRecordMarksNoSaveThatOnlySettledUnderAnother`.
