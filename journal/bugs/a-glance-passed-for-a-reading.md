# A glance at a file that was open for writing passed for a reading

Recorded as a known fault of 0.4.0.

**Symptom.** A program opened another device's small file to read and write, read one byte, and wrote it anew. That device's edit was then only in history.

**Cause.** The kernel reads all of a small file ahead. The mount checked that against the process's count of bytes read, which any other file adds to.

**Fix.** Where it matters, such a handle bypasses the kernel's cache, as a read-only one does. The mount then sees each read.

**Cost.** That handle's reads and writes each reach the mount. The count still decides before Linux 6.6, for a file that is open already, and for one whose size could be a database's.

**Tests.** `TestAGlanceThroughAWritableHandleIsNoReadingHoweverMuchElseIsRead`, `TestASmallFileThatIsReadAndMappedThroughOneHandleShowsEachWrite`.
