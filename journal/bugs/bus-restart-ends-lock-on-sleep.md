# After a restart of the system bus, a laptop no longer locked before sleep

**Found by** the tester who played public reports about other tools.

**Cause.** `logind.Follow` returned when its connection closed, and the check that `status` reports ran only at the start.

**Fix.** It connects again, after 250 ms and then at up to 10 s, also if there was no bus at the start. It takes a new inhibitor when logind alone restarts.
Each such change repeats the check, so `status` warns while there is no bus and stops when it is back. The mount's pausing of programs has the same
loop, and resumes them if the bus goes during a sleep.

**Cost.** On a machine with no system bus, a failed `connect` every 10 s.

**Test.** `TestSleepStillLocksAfterTheBusRestarts`.
