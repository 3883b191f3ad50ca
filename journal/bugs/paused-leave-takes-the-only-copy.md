# A paused device left with the only copy

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** The other member was connected and had lost its store. `leave` succeeded.

**Cause.** A paused session owes no answer, so the report from before the pause counted.

**Fix.** A paused device does not leave, and the report of a connected member that is paused counts for nothing.

**Test.** `TestNobodyLeavesOnAReportFromBeforeAPause`.
