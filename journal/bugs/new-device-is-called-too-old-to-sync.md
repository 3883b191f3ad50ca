# A new device was listed as too old to sync

**Found by** a model testing the fixes after 0.4.0, which does not have it.

**How it showed.** A device joined, and evicted the lost one before its first `up`. `admin devices --outdated` listed it until it had run.

**Cause.** Two fixes met. `evict` on a stopped device fetches the hubs' log, and gave no version. Admins take a contact with no version for 0.1.0.

**Fix.** That visit reports the device's condition. A stopped device does not know which of its unsynced files are deposited, so one that has some, and has run with a hub before, leaves its last report as it is.

**Test.** `TestADeviceThatEvictsBeforeItsFirstStartGivesItsVersion`.
