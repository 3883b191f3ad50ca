# A repair forgot a waiver

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 8590026575).

**Symptom.** One member listed an unreadable file that the others lacked, and `sync` stalled.

**Cause.** Withdrawing a version cleared its waiver. The header came again, and the waiver did not.

**Fix.** The waiver is kept for it, as for a save that has yet to come.

**Test.** `TestAWaiverOutlastsTheRepairOfItsSavesHeader`.
