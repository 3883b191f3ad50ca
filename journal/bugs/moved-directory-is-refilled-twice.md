# A moved directory was refilled a second time, with files that had been deleted since

**Found by** the simulator: seed 7370001105, before this fix. A model traced it.

**Symptom.** A directory was moved on one device and deleted on another, and the mover put its files back. A user then deleted it for good. A third device's new file brought the directory back, and the mover put all the old files back too.

**Cause.** The mover looked for its first refill only among what the directory's current version replaces. One that brings a deleted directory back replaces nothing.

**Fix.** It also looks in the directory's history.

**Test.** The scene `refilled-directory-deleted-again`.
