# Deposits that waited for a rescue were only loose chunks

**Found by** a model testing 0.4.0, with `rescued-machines-own-save-drops-a-deposited-file` and `refilled-hub-lacks-files-kept-for-a-rescue`.

**Symptom.** After every device was evicted, a large deposited file was lost to the rescued machine's first save, to an emptied hub, or to a move of the only hub.

**Cause.** `dropSparingChunks` dropped the parcel and left its chunks loose. Those give way to any upload, and keepers do not pass them on. The judge excused the loss of any file over 25 MB.

**Fix.** The parcel stays, [stranded](../stranded-parcels.md). The judge requires each file that was deposited for members that never ran again.

**Cost.** Disk outside the quota, for as long as the lost device's inventory stays.

**Test.** `TestAStrandedParcelNeitherGivesWayNorTakesTheQuota`, `TestKeepersPassOnAStrandedParcelWithItsBase` and `TestAStrandedParcelStaysAsLongAsARescueCouldNameIt`.
