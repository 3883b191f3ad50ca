# `status` said that a lost file was only on the cache that had renamed it

**Found by** the tester of the fixes to copies.

**Symptom.** After a rename that came too late for the bytes, the cache said "1 file only on this device", and the others that they had yet to fetch it.

**Cause.** `Status` took a device's own unsynced move for a file that it held, unless some other holder was known.

**Fix.** Such a move counts as an absent file, and as an unsynced change only until another member has its header. With every member online and nothing on its way, the verdict says that the file may be lost.

**Test.** `TestRenameThatHasComeTooLateForTheContentIsToldOf`.
