# The folder's simulation died now and then with "concurrent map read and map write"

**Found by** running its tests for another fix.

**Cause.** The simulated disk has no lock, since the simulator has one goroutine. Two new tests put 3 MB through the real writer, which seals a large file on several.

**Fix.** That simulation mounts its disks through `simdisk.Locked`.

**Test.** `TestPutOverAnEarlierVersionKeepsTheEditThatNobodyThereSaw` and `TestNoEarlierVersionStandsInInARepository` pass 40 runs under the race detector.
