# `verify` passed while the folder listed a file that nobody had

**Found by** a model reviewing the design of 0.4.0.

**Symptom.** A cache, or a device that had joined after the loss, listed a file of which every copy was gone. `sync` failed for it, and `verify` found nothing.

**Cause.** `verify` checked the bytes that are stored here, and the versions whose bytes had been.

**Fix.** It also counts as damaged each listed file of which no member or depot is known to have a copy, once the members in reach have been asked. It does not wait for those that are away: their silence proves no copy. At first it also called every dropped file damaged on a cache whose index had been rebuilt, since the reports are in the index. With no report at all it now says only that nobody was asked (`TestARebuiltCacheCallsNoDroppedFileDamaged`).

Both simulators now read every listed file from the devices' stores after a `sync` that passes, and the one with units after a `verify` too.

**Test.** `TestSyncStillFailsForALostFileAfterAMemberGoes`.
