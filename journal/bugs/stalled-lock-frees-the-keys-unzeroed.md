# A stalled lock freed the keys without zeroing them

**Found by** CI, where `TestTheOldImageIsZeroed` failed at a load of 300, and then by a model on real processes.

**Symptom.** A device that was stopped for 12 s in the middle of a lock said "Locked". Only its log told that the memory had been freed as it was.

**Cause.** The child that holds the old memory left after ten seconds, so that it would not outlive a parent that had died.

**Fix.** The holder now waits on its parent's pidfd, with no timer. If the parent dies first, the holder hands the memory to a stopped child of its own and starts the program again, which zeroes it. If the erasure fails anyway, `lock` fails and `status` has a problem.

| Not used | Why |
|---|---|
| `PR_SET_PDEATHSIG` | It fires when the parent's thread ends, which `execve` causes. |
| The holder zeroes itself | It has no stack, and its list of mappings would be older than the `execve`. |
| A second holder that erases the first | Yama lets a process write only to its descendants. |

**Cost.** It needs Linux 5.3. The arm64 assembly is vetted, but has not run: the emulator refuses this `clone`.

**Test.** `TestMemoryIsZeroedThoughItsProcessIsKilledBeforeThat`. `TestTheOldImageIsZeroed` no longer races a timer.
