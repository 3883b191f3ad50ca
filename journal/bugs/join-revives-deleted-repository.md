# A join brought back a deleted repository

Found by a model testing the core after the first fixes to 0.3.0, which has it too. Three devices changed a repository apart, and it was then deleted everywhere. When a fourth joined, it came back on all of them, in one run of five. No bytes were lost.

**Cause.** Two sides were equal, so one was dropped as spare. A device accepts the end of the state that it shows only for a copy that has that state, and a deleted copy counts. A dropped one did not.
So a newcomer that had met that side first took the end for a fork, and copied the side. The same steps with a newcomer in the town of `test/foldersim` did it in 3 of 400 schedules.
The side's own author did it too, with no join, if it had been away since its deposit.

**Fix.** A device accepts that end if a copy of its state has been dropped as spare, and all that it shows has been replaced (`isEndedAsSpare`).

An author that had copied its side before it heard of the drop still brought the unit back. That copy cannot go on the word of the drop alone, since two devices may each have dropped one twin for the other.
It now goes if the twin that was kept has been deleted (`deletedTwin`).

**Tests.** `TestADeletedUnitDoesNotComeBackByItsEqualSide` and `TestADeletedUnitDoesNotComeBackByACopyOfItsEqualSide`.
