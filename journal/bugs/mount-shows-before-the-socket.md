# A script that waited for the mount was told that the device was not running

**Found by** running the fixed cases again. `save-over-a-link-shows-no-file` failed in its set-up, six times of six.

**Cause.** `up` mounted first, and opened its socket afterwards. That gap had always been there, and had been too short to notice. It probably grew with
[the fix for a kill while mounting](killed-while-mounting-never-ends.md), which changed how a mount starts.

**Fix.** The socket is opened first. Calls wait in it until the device serves them.

**Test.** `TestADeviceAnswersOnceItsMountShows`.
