# A conflict copy read as the file that had been deleted, and could not be deleted

**Found by** the tester of the fixes to copies.

**Symptom.** A file read as its forerunner while its new bytes were out of reach. After `rm`, the conflict copy of the new version read as the old bytes, and `rm` of that succeeded and left it.

**Cause.** `lastWhole` returned a forerunner before it asked whether the entry was a conflict copy.

**Fix.** It asks first, for every kind of stand-in.

**Test.** `TestConflictCopyDoesNotReadAsTheFileBeforeIt`.
