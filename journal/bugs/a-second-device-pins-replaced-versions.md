# A second device pinned replaced versions in the room for rescues

**Found by** a model testing the fix that lets replaced versions give way. 0.4.0 has it too.

**Symptom.** With two devices and 16 MB of room, a file of 1.5 MB was saved ten times and deleted. The folder's only file, of 2 MB, was then kept by neither, and a rescue lost it.

**Cause.** A parcel could be withdrawn only if it had brought many new bytes. One that listed what another inventory, a deposit or an earlier spare had brought never could. A refusal by the hub withdrew nothing, and nothing made room for another member.

**Fix.** A parcel is a spare by the bytes that it lists. A refusal withdraws replaced content if that can help. A member of a larger circle withdraws its own while less than 3/8 of the room is free. [The options](../inventories.md#with-several-members).

**Cost.** In a circle of several, replaced versions in the upper half of the room go before their room is needed. Parcels from before the fix stay until their series is replaced, in about two weeks.

**Test.** `TestReplacedVersionsGiveWayInACircleOfSeveral` and `TestSmallEditsOfALargeFileGiveWay` in `internal/replica`.
