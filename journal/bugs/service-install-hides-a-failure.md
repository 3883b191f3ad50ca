# `service install` succeeded though the device could not start

**Symptom.** With a mount point that the user cannot make, it printed success and exited 0. An `invite` straight after it found no device.

**Cause.** A manager returns once it has begun a process, and the command asked no more.

**Fix.** It waits until the device answers. A service that fails leaves its reason beside its lock record, and the command prints that. If systemd says that the process has gone without one, it points to the journal. After two minutes it exits 3. Where `systemctl` succeeds and does nothing, as in a chroot, it says that the device is not running, and exits 0.

**Options.** `Type=notify` has systemd do the waiting. But a device may wait for its keyring without limit, which would hold up the login's target, and the other two systems need an answer too.

**Test.** `TestServiceInstallReturnsOnceTheDeviceRunsOrSaysWhyItDoesNot`, with a script for `systemctl`. `test/guest/run` has a real systemd. It has not run under launchd.
