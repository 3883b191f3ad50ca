# After a hub was moved, offboarding exited 3 for good

**Symptom.** Found by the tester of the fixes to hubs. The only hub was moved by `hubs add` and `hubs remove`. Offboarding someone with a spare enrolment then said that the hubs had lost their records. It came with the fix of [offboard-misses-sleeping-circle](offboard-misses-sleeping-circle.md).

**Cause.** A hub's memory began at its first start, even if it then copied everything from one that had lost nothing.

**Fix.** A hub keeps a second time, for logs alone, since shares are not copied. Before a removal, and in `refill`, the admin works out how far back the hubs go between them, and tells the younger ones. Only a hub that has its whole share takes it. An absent hub vouches for nothing.

Hubs could not tell each other: one of 0.2.0 drops a connection on any new message. Forgiving every added hub would have forgotten a real loss of the old one.

**Test.** `TestAHubThatIsMovedForgetsNoMoreThanItHad`, with the old hub intact and emptied.

**Left.** Hubs that are all emptied in turn, with no `refill` between, still look like a loss. So does a removal by an admin of 0.2.0.
