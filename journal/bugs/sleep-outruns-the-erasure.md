# The machine sleeps before the keys are erased

**Symptom.** On a busy host, with every packet lost, the guest slept with its keys in memory.

**Cause.** logind waits 5 s, whatever is left to do. Marks in a build gave these seconds, with the network dead:

| The guest's two cores | Until the mount has ended | Waiting for the network | Closing the store | `execve` | Erasing | In all |
|---|---|---|---|---|---|---|
| Host's load near 50 | 0.6 | 1.4 | 0.1 | 0.1 | 0.2 | 2.5 |
| Shared with 2 busy loops, load 150 | 2.4 | 0.1 | 1.0 | 0.6 | 1.3 | 5.3 |
| Shared with 4, load 190 | 5.3 | 0.2 | 1.8 | slept | | |

So on slow cores the network already got nothing, and no share of the 5 s would have been enough.

| Option | Why not, or why |
|---|---|
| Give the network less | It had 0.1 s in the runs that were late. |
| Skip the store's closing at a deadline | It saves a fifth, and the next start is that after a kill. |
| Raise `InhibitDelayMaxSec` in the packages | That overrides the admin's setting, for every program and for shutdowns too. |
| A hook in `system-sleep` | Newer releases of systemd freeze users' programs before they run it. That was not tried. |
| **A unit before `sleep.target`, which waits while logind lists the lock's inhibitor** | Chosen. The device closes that only after the erasure. It waits 30 s at most, and for no other program. |

**Fix.** The packages install and enable `lockbox-sleep.service`. An archive's user copies it, and otherwise has logind's limit alone.
Two waits have gone too. The mount's pause went on after a lock had begun, for 0.2 s or until its requests had ended. Sessions with peers got 0.5 s to close after the network's time was up.

With the unit, and 2, 4, 4, 6 and 8 busy loops, the locks took 4.9, 9.9, 10.2, 9.3 and 16.0 s. Each came before the sleep, and each said what had not got out.
The first failure had also lacked that message. Starved cores did not repeat that, with or without the unit.

**Tests.** `TestTheMachineStaysAwakeWhileADeviceLocks`. The guest stops the device for 12 s as the sleep is announced, and wants the keys erased first.
