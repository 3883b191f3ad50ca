# Putting one's home directory never ended

**Symptom.** Found by the tester of situations from public reports. `put` walked into the mount, and copied its own copies.

**Cause.** `Scan` entered every directory.

**Fix.** The device's own mount and home are left out, and named.

**Test.** `TestPutLeavesOutTheDevicesHome`, for the home. The case covers the mount.
