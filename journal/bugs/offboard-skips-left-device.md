# A leaver came back by way of a device that had left

**Symptom.** Found by the tester of hubs. After her offboarding, a backup of Ann's old laptop admitted a new device, which the hubs served.

**Cause.** Offboarding passed over devices that had left, but only an eviction voids a join.

**Fix.** It evicts those too.

**Test.** `TestALeaversOldDeviceAdmitsNobody`.
