# A device stayed catching up once its standby had gone

**Symptom.** Seed 9200001978 of `stocked`: a rescued machine had every file from four members, and was never filled.

**Cause.** A new phrase evicted the standby while the machine was taking inventories. The next session listed none, so nothing ended the take, and a device is not filled while one is under way. A restart ended it.

**Fix.** A listing with no inventories ends a take that an earlier session began. That fills nothing by itself.

**Test.** `TestMembersFillAMachineWhoseStandbyGoesAsItTakes` in `test/sim`.
