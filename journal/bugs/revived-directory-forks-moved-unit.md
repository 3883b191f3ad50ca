# A unit that was moved out of a new unit was still torn

**Found by** a model testing the fixes to units. The scene "a unit moved out of a new unit" failed in 15 of 100 schedules. It did not show in 80 tries on real processes.

**Symptom.** The moved unit got a needless conflict copy, and at times its name led to an empty directory.

**Cause.** The end of the outer unit deletes the inner one's directories. If one had a new file, the mover wrote it again with no stamp, before it refilled the unit. That passed for a plain change from before the inner unit's founding, so a half-filled state was copied.

**Fix.** Bringing back a directory that went with an outer unit is no late change. The scene now passes in 100 of 100.

**Test.** `TestRevivingWhatAnOuterUnitsEndTookIsNotLate`.
