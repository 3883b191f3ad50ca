# A device that woke served its old files

**Symptom.** A read that came as a laptop woke got the version from before its sleep, and a new file was "not found", until it had heard from a member or the depot.

**Cause.** Only a start made readers wait. Two devices that started together also took each other's word, and did not wait for the depot.

**Fix.** [A waking is a start](../waking.md).

**Tests.** `TestWokenDeviceServesNothingOldWhileItsNetworkComesUp`, `TestWokenDeviceWithNoNetworkWaitsOnlySoLong`, `TestDevicesThatWakeTogetherWaitForTheDepot`,
`TestReadersThatComeAsADeviceWakesGetWhatItHasMissed`, and the simulator's scenes `waking` and `waking-with-a-depot`.
