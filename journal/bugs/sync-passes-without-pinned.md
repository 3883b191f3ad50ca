# `sync` succeeded while files did not fit

**Found by** the tester of disks.

**Symptom.** A pinned file had no room, and `sync --wait all` said that everything was on every device.

**Cause.** What does not fit is in a queue that the wait never looked at.

**Fix.** `sync` waits while a cache is making room, and then fails with the paths. The failure is in the command and not in the barrier, so that such a device can still hand over its files and leave.

**Cost.** On a device with no cache whose disk is too small for the folder, `sync` now always fails. `--cache-size` is the way to run one.

**Test.** `TestFilesThatDoNotFitAreNamedAndLeaveTheMargin`.
