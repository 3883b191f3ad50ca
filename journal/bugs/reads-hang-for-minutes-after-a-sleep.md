# Reads hung for minutes after a sleep

**Symptom.** `TestDepositsHoldFromOutside` failed in CI. A device that had been frozen for 37 s answered no read or listing for the next five minutes, and each of its saves took 2 s.
The same commit had passed a whole run. With three copies of the test on each pair of cores, 5 of 12 showed it.

**Cause.** The device had sent a ping just before it was frozen, and read the answer as it woke. So it measured a round trip of 37 s.
A device that is starting gives a member that has answered eight round trips for its handshake, and by then that member was asleep itself.
A start had always waited so, but only since a waking is a start could a ping be older than it.

The same answer also counted as proof of a network. A device whose network came up later would then not have started again, and could have served an old file.

**Wrong guesses.** A deadlock, since every client hung. A depot that kept a start waiting by answering deposits. The times in the record ruled out both: saves went on, and the hang ended by itself.
A dump of the wait's terms, written by any read that had waited for 20 s, showed the deadline at the first try.

**Fix.** An answer to something that was sent before the last waking is dropped. The member may have slept on the ping too, so a round trip counts as 2 s at most.

**Tests.** `TestAnAnswerFromBeforeASleepCountsForNothing` and `TestAMemberThatSleptOnAPingIsNotWaitedForInProportion`.
