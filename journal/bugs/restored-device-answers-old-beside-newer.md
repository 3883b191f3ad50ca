# A backup from before the second device answered before it was dialled

**Found by** the tester of the known limits.

**Symptom.** For up to 2.6 s it served an old version and denied a synced file, with the newer member in reach.

**Cause.** A device that is alone in its log did not wait to be dialled.

**Fix.** The file `synced` names the time at which the file system made it, which no copy keeps. A lone device that finds itself a copy waits 3.5 s, as any other does.
Having every lone device wait would have put that before the first save of every new user.

**Not covered.** A backup made by 0.2.0, a snapshot of a whole disk, and systems other than Linux. Nor is a member that dials only every 30 s
(restored-device-not-dialled-in-time): waiting that long after every move of a home seemed worse, and that is still open.

**Test.** `TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy`.
