# The small swarm evicted by a name that the hubs had to refuse

**Found by** CI, where `TestASmallSwarmSeesEveryEviction` failed with `-race` on an overloaded machine. It had failed once before, with no trace.

**Symptom.** The eviction in the circle that is away for the blackout was never accepted in two minutes, and so never seen. No device was "connected at the start".

**Cause.** The harness. Hubs refuse a device's name while another member has been silent since they first started or lost their disks, if the circle was enrolled before that: the silent one may have admitted a namesake. That is right. The away circle has a member that is never online, so once its eviction is refused for this, every retry is too. The script went by the clock, and got there in two ways:

- The hubs and the enrolments began together. If the hubs were slower, the enrolment was older than their memory.
- The blackout came 0.9 s after the eviction was due, whether or not it had been made, or its circle had attached.

The test drops the admin's log when the run exits well, so which of the two CI met is not known. Both give its rows, and both were reproduced with that refusal in the log.

**Wrong guesses.** The hubs' new admission played no part that shows: in CI none shed a device or took one unsure after the blackout, and all 222 were back in 3.4 s. "Connected at the start" only says that the machine was behind the script. The test does not assert it, and runs pass with 215 of 222 late.

**Fix.** A patient run waits for events, in `test/lab/swarm/marks.go`. Enrolments wait until every hub is ready. An away circle's eviction waits until the circle has left. The blackout waits for the evictions, and has its full length from when the last hub is down. The test's rows and the run's last moment are unchanged. Evicting by id would also have passed, but a late eviction would then not be one that the hubs lose.

**Test.** The test's own setting, with the lab built with `-race`. Each core had one run of each kind.

| Hardship | Passed before | Passed after |
|---|---|---|
| The hubs first start 4 s late | 0 of 2 | 1 of 1 |
| The devices' process is stopped for 24 s | 0 of 1 | 1 of 1 |
| One core, with 6 busy loops | 0 of 2 | 2 of 2 |
| One core, with 14 busy loops | 0 of 2 | 1 of 2 |

The whole test then passed 4 of 4 times with `-race`, two at once on three cores beside 12 busy loops.

**Limit.** In the one failure all six evictions were accepted, but only 28 of the 222 devices had attached again when the two minutes ended. Each hub had used a second of CPU and shed none. The likely reason, not traced, is that 222 handshakes in one process with a twentieth of a core time out and begin again.

A second reader found the change as strict: the assertions and the last deadline are the same, and only a patient run waits for the marks.
