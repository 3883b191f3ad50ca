# `verify` read the kernel's memory, and not the disk

**Found by** the tester of disks.

**Symptom.** It passed, and after a reboot the file could not be read.

**Cause.** Packs and segments were read through the page cache.

**Fix.** `verify`, the scrub and the audit of segments drop a file's cached pages before they read it. That works on Linux only.

**Not covered.** The reading back on which a cache drops its copy still goes through the page cache. Dropping a whole pack for each chunk would cost too much.

**Test.** `TestVerifyNamesAFileThatTheMediumCannotGive`.
