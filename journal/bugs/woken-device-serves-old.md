# A device that woke served its old files

**Symptom.** A read that came as a laptop woke got the version from before its sleep, and a new file was "not found", until it had heard from a member or the depot.

**Cause.** Only a start made readers wait. Two devices that started together also took each other's word, and did not wait for the depot.

**Fix.** [A waking is a start](../waking.md).

**Tests.** `TestWokenDeviceServesNothingOldWhileItsNetworkComesUp`, `TestWokenDeviceWithNoNetworkWaitsOnlySoLong`, `TestDevicesThatWakeTogetherWaitForTheDepot`,
`TestReadersThatComeAsADeviceWakesGetWhatItHasMissed`, and the simulator's scenes `waking` and `waking-with-a-depot`.

## Through the kernel's cache of names

**Symptom.** `cat current/f` waited for the waking, and then gave the old file, if `current` was a symbolic link that had been pointed elsewhere, or a directory that had been swapped. It must have been used in the minute before the sleep.

**Cause.** The kernel walks the path from its cache, and only the open reaches the device. The file that it names is unchanged.

**Fix, for links.** Their names are no longer cached, so each use of a link takes one request, which waits. `TestAWakingFollowsNoOldSymbolicLink`.

**Fix, for directories.** Not caching them would cost a request for each part of every path. So a lookup or an open that waits for a waking also waits for its directory's whole path, which a device that is far behind would otherwise never ask about.
If that path led to the directory before the wait and does not after it, the answer is `ESTALE`, and the kernel walks again. A program whose working directory has moved gets the same directory at the second try.
The kernel swallows `ESTALE` from a lookup that only checks a cached name, and asks once more in the same directory, so that request is refused too. `TestAWakingGoesThroughNoMovedDirectory`.

A `stat` that the kernel answers from its cache reaches no device, and can be up to a minute old until the device has caught up.
