# A purge freed a file that a cache had renamed

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** A cache moved a file that it lacked, while the holders deleted it and purged. The file was listed with no bytes.

**Cause.** A purge took a deletion for final, though a member had yet to hear of it.

**Fix.** A purge spares a deleted version that some member still lists without its content, and says so. Expiry spares [all that an absent member lists](../history-floor.md), whatever the settings. It once did so only for a member that lacked the content, and while there was room. Seed 7330017064 of the simulator showed the loss after two months apart. Both go on sparing while the member has reported headers that have yet to come. Not covered: a full disk, and a purge of a file that the cache dropped after its last report. [That loss is told](cache-rename-loses-to-purged-deletion.md).

**Cost.** While a cache is off, a purge may not free deleted files, and they outlast their 30 days.

**Tests.** `TestAPurgeSparesWhatACacheMayHaveRenamed`, `TestHistoryOutlastsItsAgeForWhatACacheMayHaveRenamed`. `TestNoSettingRemovesWhatAnAbsentMemberHasRenamed`.
