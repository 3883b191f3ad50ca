# A save was called deposited on a report that a note had denied

**Found by** the simulator: seeds 7340067883, 7340092062 and 7340097318 at 78eafea4. A model traced them.

**Symptom.** A member lost its disk, or was put back from a backup, and said so in a note. The author read the note, and still left out of its parcel what that member used to have. It called the save deposited, and without it no member could show the save.

**Cause.** The old report stood, in three ways. A note from a member in reach was not applied, though its flow had yet to report. A note that quoted no nonce went only into the guess. And the guess was thrown away as a flow began.

**Fix.** It takes a nonce to gain a copy, and none to lose one. A deposit rests only on the part of a report that no later note denies: `Member.Surely`. That holds until the member has reported in a flow, or in a note that counts.
The first attempt used the guess for this. But a receipt from before the restore adds to that, and the start of a flow clears it.

**Again, between two notes.** In seed 8140000824 at 04c8f19c, the member's next note took the place of the one that had been read. The denial went with the old note, and for one round trip the old report stood again. The last note that was read now denies until another has been.

**Not covered.** The count of copies still waits for a note that counts, since a hub could replay an old one.

**Cost.** Such a save is not called deposited until its past has been deposited too, or a flow that hangs has ended.

**Tests.** `TestNoDepositRestsOnWhatAMembersNoteDenies`, `TestANoteNeedsNoNonceToDenyACopy`, `TestANoteGoesOnDenyingUntilTheNextIsRead`.
