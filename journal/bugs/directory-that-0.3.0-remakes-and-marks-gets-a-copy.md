# A directory that 0.3.0 makes again and marks gets a copy

**Open.** Found by a model testing the fixes to units. It came with the fix of [a new unit deleted around a changed repository](new-unit-deleted-around-changed-repository.md).

**Symptom.** With nobody apart, a marked directory that a device of 0.3.0 deletes, makes again and marks gets a conflict copy with the same files. It is common with history off, and showed in one of eight runs with history on. No file was seen lost.

**Cause (read).** A deleted unit's basis now stays while a member sleeps. Release 0.3.0 uses the directory's id again, and parks its own new files as late, so it copies the unit. An upgraded device strikes the basis, and lets the same files in.

**Why the fix stays.** Without the longer-lived basis, repositories break, which is worse.

**Test.** [Its script](../../test/known/testdata/directory-that-0.3.0-remakes-and-marks-gets-a-copy.py) is expected to fail, with luck.

**Since hubs turn 0.3.0 away,** it takes a circle with no hub, or a way through a device of 0.3.1. With history's floor, one run of the script still gave 1 copy among 12 directories.
