# Two lost devices that had worked by turns needed a `recover` for each turn

**Found by** a model testing on real processes.

**Symptom.** Each `recover` took one turn and failed. It said that the depot lacked what the rest needed, which the depot had, and it mentioned `--discard`.

**Cause.** Each device's changes follow the other's, and a recovery admits one device's only. That is on purpose, since either may have been a thief's.

**Fix.** A device remembers the very versions that the user has agreed to, and that could not be admitted. Each later recovery takes those along, for as long as any admits more. So each device needs one. The first still fails, and names the other.

**Cost.** The parcels that are still left are fetched again for each turn.

**Not covered.** The agreement is kept in memory. After a restart the first device needs its `recover` again.

**Tests.** `TestTwoDevicesThatWorkedByTurnsNeedOneRecoveryEach`, and `TestARecoveryTakesOfAnotherDeviceOnlyWhatWasAgreedTo` for `--before` and `--discard`.
