# A purge that was killed on a full disk came back as damage

**Found by** the tester of the known limits.

**Symptom.** The purged versions were listed again, some unreadable, and `verify` failed.

**Cause.** A full disk has to free chunks before it can save the index that says why.

**Fix.** It first leaves the empty file `freeing`, from the reserve if need be. A start that finds it lets go of the history whose content is gone. A list of the versions would have needed room.

That passed once, and then failed in the script's second round. Under a checkpoint the purge also removes whole segments, which takes no room, so their versions came back without envelopes. A run that has found the note lets those go too.

**Test.** `TestPurgeOnAFullDiskThatIsKilledHalfWayLeavesNoDamage`, `TestEnvelopeThatAKilledPurgeHasRemovedIsNoDamage`.
