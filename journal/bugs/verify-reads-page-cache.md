# `verify` read the kernel's memory, and not the disk

**Found by** the tester of disks.

**Symptom.** It passed, and after a reboot the file could not be read.

**Cause.** Packs and segments were read through the page cache.

**Fix.** `verify`, the scrub and the audit of segments drop a file's cached pages before they read it. That works on Linux only.

So does the reading back on which a cache drops its copy, once for each pack and answer. At first it did not, since doing so for each chunk would cost too much.

**Cost.** A member that vouches for a file reads it from the disk, and loses the cached pages of those packs. That was not measured.

**Tests.** `TestVerifyNamesAFileThatTheMediumCannotGive`, `TestACacheDropsNothingOnACopyThatIsOnlyInMemory`.
