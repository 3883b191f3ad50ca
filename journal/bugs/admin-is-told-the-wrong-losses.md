# An admin was warned of the wrong losses

**Symptom.** Evicting the last device that could open a lost laptop's deposits destroyed them with no warning. And deposited files were called "the only copy", even after the desktop had collected them.

**Cause.** The owner's and the admin's warnings were written apart, and the admin's were older than the depot.

**Fix.** [One function](../stakes.md) words them for every path.

**Test.** `TestEveryEvictionSaysWhatBecomesOfDepositedWork`, `TestDepositedFilesPutNoDeviceAtRisk`.
