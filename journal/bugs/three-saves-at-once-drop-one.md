# Three saves at once dropped one

Found by a model that followed the lead about saves by unlinking. Within some milliseconds, one device saved a file by renaming it to `f~` and writing anew, a second by deleting it and writing anew, and a third overwrote it.
One of the three saves was then only in history, in 5 of about 11,000 such rounds on a loaded machine.

**Cause (likely, not traced).** In the three that were read, the second device had deleted the lost version, and the first device's save was a conflict copy of the second's.
That is what [a name that is filled between a save's two halves](second-unread-deletion-forgets-the-first.md) left. All five were on builds without that fix, and 12,000 rounds with it lost nothing. Those had more logging and less load, so this is no proof.

**What showed nothing.** Steps that were spread at random over times at which the devices were paused, in 1,200 rounds with the fix. Saves by deleting beside saves by renaming over, and by `f~` on two devices, but 0.3.0 passed those runs too.

**Test.** The case `overwritten` of `TestAnUnreadDeletionIsOwedThoughAnotherVersionTakesItsName` has that order, with no race.
