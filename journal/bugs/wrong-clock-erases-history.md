# A slow clock erased history

**Found by** the tester of disks.

**Symptom.** A device's clock was two months slow while another deleted a file. Once it was put right, the file left history at once.

**Cause.** A version's age went by this device's clock alone.

**Fix.** It goes by the later of that and the date of the change. A date that is still in the future counts for nothing, so a thief gains at most another 30 days. It decides only the age, and not which versions count as settled.

A clock that never runs back was the other way. One start with a fast clock would have poisoned it, and the undo's times with it.

A fast clock, and a slow one for the device's own changes, were [fixed later](fast-clock-empties-history.md).

**Test.** `TestHistoryOutlivesASlowClock`.
