# A member's saves were dropped with the device that had deposited them

**Found by** a model reading the code.

**Symptom.** `recover --before` and `--discard` left out saves that a member had written, and the evicted device had only deposited.

**Cause.** All that a parcel has counted as the work of its depositor.

**Fix.** Both take the versions that a member has signed, if it has never been removed. Their marks are ignored, as in any recovery.

**Cost.** `--discard` now fetches the parcels first. Until one of the two is run, `status` still counts those saves as left.

**One that follows a dropped header** was still dropped. Its author had called it deposited, and would deposit it again only if it was ever switched on. `--discard` now drops nothing while there is such a save, and names the member. To keep just those parcels would not do, since the save needs the thief's headers too.

**One that follows a lost header** then made `--discard` refuse for good, while `recover` could not finish (seed 8200034983). It now refuses only if taking all that is in the depot would admit the save, or while a member that may have the header has not been heard since the removal, directly or by its note.

**Tests.** `TestADiscardGoesAheadOnceWhatAMembersSaveFollowsIsKnownToBeLost`, `TestWhatARemovedDeviceCarriedForAMemberIsKept`, `TestADiscardDropsNoMembersSaveThatFollowsTheDiscarded`.
