# Writes with `O_SYNC` did not outlast a kill

**Symptom.** Found by the tester of the mount. Twenty records were written to a new file with `O_DSYNC`. After a kill the file did not
exist.

**Cause.** A file that is only being written bypasses the page cache. On that path the kernel sends no fsync after a write. It puts
`O_DSYNC` in the write's flags, which nothing read.

**Fix.** Such a write is followed by the work of an fsync. Going by each write's flags, and not the open's, covers `RWF_DSYNC` too.

**Test.** `TestSynchronousWritesSurviveAKill`.

**Cost.** Each such write is a version and a sync of the disk, as it already was for a file opened to read and write.
