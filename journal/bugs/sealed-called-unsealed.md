# A sealed laptop was called unsealed

**Symptom.** Found by the tester of the web pages. The hubs lost their disks while a laptop was off, and then said that its eviction would not seal it.

**Cause.** Hubs that answered with no record were taken to know that there was none.

**Fix.** The hub now knows how far back its disk goes: see [offboard-misses-sleeping-circle](offboard-misses-sleeping-circle.md). A keeper that has lost its records under the policy, since the device's last contact, counts as a silent one.

**Test.** `TestKeepersThatLostTheirRecordsDoNotCallAHomeUnsealed`, which also wants `no` for a running device that does not follow the policy.
