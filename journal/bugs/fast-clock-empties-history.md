# A fast clock emptied history

**Found by** the tester of disks, by reading.

**Symptom.** One start with a clock over 30 days fast expired every old version on that device.

**Cause.** Age went by the wall clock alone. [An earlier note](wrong-clock-erases-history.md) gave up on this, since it looks just like a month in a drawer. But the two need not be told apart: keeping history through a month in a drawer does no harm.

**Fix.** `upkeep.Calendar` compares the wall clock with the monotonic one, and with what it said in the last run. What the device has not seen pass counts for a thirtieth of history's life at most, which is a day by default. A night counts in full.
The leaps are kept in the index. One is forgotten when the clock is put back, or once all that came before it has expired anyway, so there are about 30 at most. The index of an earlier release starts from its newest replacement.
This also covers a device's own changes under a slow clock.

Asking the other members for the time would not help a device that is alone, and needs a new message.

A fast clock at first still thinned a burst of quick saves to one a day and the last ten. For thinning a leap now counts for nothing (`TestAFastClockThinsNoRecentSaves`). A clock that is under a day fast is no leap, since it looks like a night.

**Cost.** A device that is seldom on keeps history for longer: with one short run a week, for about 30 weeks.

**Test.** `TestHistoryOutlivesAFastClock`, `TestALeapCountsForADayAtMost`. `TestUndoFailsUnlessItIsDone` used a start with a fast clock to empty history, and now lets the time pass while the device runs.
