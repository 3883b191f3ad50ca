# `put` replaced a file that another device had renamed

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** Another device renamed this one's `draft` to `article`. A `put` of a new, unrelated `article` replaced it with no conflict copy.

**Cause.** A new local file replaces the device's own version, and a moved file keeps its author.

**Fix.** The device must also have given the file its name.

**Cost.** If the copy has also edited the renamed file, its old text can stay as a spare copy. `TestPutFollowsARename` now allows that.

**Left.** If the other device renames a directory above the file, the file still counts as this device's own. It stays in history.

**Test.** `TestANewFileReplacesNoneThatAnotherDeviceHasMovedToItsName`.
