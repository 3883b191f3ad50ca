# A test's paused device ran on

**Found by** a run of the mount's tests on a busy machine.

**Symptom.** `TestDirectoryArrivesWhileAFileIsMade` failed once. A had B's directory, though B was paused.

**Cause.** Something continued B, most likely the kernel. A test's devices are in its process group. When the shell that has put a test in the background ends, that group is orphaned, and if a member is stopped then all get `SIGHUP` and `SIGCONT`. Under `nohup` only the second has an effect. Ending such a shell during the pause gave the symptom, two times in two. The first failure's log was not kept, so it is not proved that this was its cause.

A race in the mount was the first guess. But 60 runs passed at a load of 100 to 250, with the directory arriving 0 to 7 s after the file was made. In a run of all the mount's tests, none sent `SIGCONT` to the group.

**Fix.** The test stops B and starts it again, which no signal can undo. The directory then arrives about 0.4 s after the file is made, and still before that is first saved.

**Left.** Other tests that pause a device can be upset in the same way. Start them with `setsid` if their shell is to end first.

**Test.** The same.
