# Taking a restore back deleted a conflict copy

**Found** by a model that tested restore and undo on real devices.

**Symptom.** A side that was there at both times went, with exit 0.

**Cause.** Deleting the side with the name gives the copy its conflict name for good. The first restore made it a rival again, which showed under the same name. The second then dealt with it twice: it was already right for that name, and was removed as a rival too many.

**Fix.** A rival whose conflict name was a directory's own at that time belongs to that name alone.

**Test.** `TestARestoreOfSidesCanBeTakenBack`.
