# A glance through a mapping counted as a reading

Found by a model testing the fixes to stale saves. Release 0.3.0 has it too.

**Symptom.** A program maps another device's small file, touches one byte, and saves over it. No conflict copy was kept.

**Cause.** The kernel reads all of it for the mapping, and the mount took that request for the program's.

**Fix.** Such a file is opened so that a program's calls go round the cache. The kernel names a lock owner in those requests, and none in its own, so its own no longer count.
That covers `posix_fadvise` too. Version control is exempt, since git maps what it hashes.

**Not taken.** `/proc/PID/io` does not count a mapping's bytes, but does count every other file that the process reads. `/proc/PID/maps` would be read at each reading, during a page fault.

**Cost.** A program that reads a file of up to 512 KiB only through a mapping, and then changes the other device's lines, makes a spare copy. Nothing says how much it has looked at.
`TestAFileWhoseReadsAreFollowedCanBeMappedAndRun` wanted no copy after such a reading, which reaches the mount just as the glance does. Its program now reads with a call too.

**Left.** Before Linux 6.6, on other systems, and while a program here has the file open to write, all reads go through the cache. A small file is then read whole for any glance.

**Test.** `TestAGlanceThroughAMappingIsNoReading`.
