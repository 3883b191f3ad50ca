# A new device hid a directory that had once been a unit

**Found by** a model testing the core on real processes.

**Symptom.** A marked unit was deleted, and a plain directory was made under its name. After a checkpoint, a device that joined never showed the files in it, while `sync`, `verify` and `status` were content.

**Cause.** The plain directory had the unit's id, and its deletion had struck the unit's note. History still had a part of the founding. The joiner got that part, replaced already, and parked nothing under its stamp.
The empty lot waited for the note, which the checkpoint had forgotten, and every plain version in the directory waited for the lot.
The first guess was that the unit's last note was still a head. A dump of the joiner's lots showed that it was not.

**Fix.** A deleted unit's id is no longer given to a plain directory, but 0.3.0 has left such directories, and a joiner of today hid all three that were tried.
So a part that a checkpoint has forgotten, and that changes nothing, is now passed over, as it is with history off.
A device that has such lots drops them in its first chore, and then shows the files.

**Not tried.** A device that has saved into such a directory while it hid the files.

**Tests.** `TestHistoryOfAUnitHidesNothingInAPlainDirectory` and `TestFilesThatHistoryHasHiddenShowAfterAnUpgrade`. Both cases were also run on real processes, with a circle that 0.3.0 had written.
