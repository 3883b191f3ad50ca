# A new circle revived a save that had been given up

**Found by** the tester of upgrades.

**Symptom.** A device had lost the content of an unsynced edit, said so, and gone back to the synced version. After `init --new-circle` the lost edit was current and unreadable.

**Cause.** The old folder showed every version that had a mark, and paid no heed to waivers.

**Fix.** A real replica [replays the old index](join-again-loses-file-with-held-deletion.md).

**Test.** `TestNewCircleDoesNotReviveALostSave`.
