# A hub whose disk hung was removed with a circle's last copy

**Symptom.** Found by a model testing [the fix for hung disks](../hub-readiness.md). A hub that was cut off alone had a circle, and its disk hung. `admin hubs remove` exited 0, and the circle was gone. Release 0.3.0 refused.

**Cause.** Such a hub now refuses `Probe`, so the command took it for stopped, and asked nothing of it.

**Fix.** The command refuses to remove a hub that says that its disk hangs, until it is mended or stopped. Removing a silent hub takes up to 2 s more.

**Test.** `TestAHubWhoseDiskHangsIsRemovedOnlyOnceStopped`.
