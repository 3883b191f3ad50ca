# A deposited edit lost its base while two keepers lagged

Found by reading, and then reproduced with two depots that pass nothing on. It is the case that [an earlier fix](deposited-edit-outlives-its-base.md) left.

**Symptom.** A laptop deposited an edit at one keeper, as its difference from a version that the desktop had, and was lost. The desktop deleted the file on a full disk or as a cache, and deposited that at another keeper. It freed the base, and the edit could never be rebuilt.

**Cause.** The holder freed a base once its own keeper had the deletion and listed no such edit. That proves nothing of another keeper, which is called silent only after a while.

**Fix.** Where a circle has several keepers, the holder goes by the member's own word, as it does with the depot out of reach. That holds for all that is deleted on a full disk, and for any version outside a unit that the member has reported. With one keeper nothing changes.

**Cost.** With several hubs, deleting a shared file of over 128 KiB on a full disk frees its room only once each member that may have it has been on, or at `history --purge`. The error for a full disk names that command. With three hubs, 60 MiB stayed until the other device's next turn, and with one hub it was freed at once. A cache can keep the versions that an absent member still lists, if no two others have them.

**Not chosen.**

- Having both devices poll the keepers costs each large edit a round trip between sites, and sends it whole while any hub is down.
- A keeper's word that the others have the deletion would free the room within a second. It needs a new field and a new wait on the hub, and is the way to take the cost back.
- Keeping every version until the member has heard would let a spare in a drawer keep all history for ever.

**Left.** By reading, the limits of history and of a cache can still free a base in that window, if it is in a unit, or if the member's report of it has not come either.

**Tests.** `TestABaseOutlastsADeletionThatOnlyOneKeeperHas`, `TestAmongSeveralKeepersADeletionFreesItsRoomOnceTheMemberHasCollectedIt`.
