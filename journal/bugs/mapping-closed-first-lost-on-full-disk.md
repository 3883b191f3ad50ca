# A write through a mapping is lost on a full disk (fixed in part)

**Found by** the tester of clients.

**Symptom.** On a full disk a program mapped a file, closed it, and wrote through the mapping. No call failed, and a kill lost the writes.

**Cause.** Pages that the editor has no room for wait in `openFile.backlog`, in memory. The program has closed the file, so no call is left to fail.

**Fix.** The `close` is that last call. If under 1 MiB is free, and the closer still has the file mapped for writing, it fails with `ENOSPC`. It costs one `statfs` for each close of a file that was opened to read and write.

**Test.** `TestClosingAMappedFileOnAFullDiskFails`.

**Cost.** With under 1 MiB free, the close also fails for a program that maps a file for writing and only reads it. A later tester of the mount found that. The check stays, since a
needless error on a full disk loses nothing, and a missing one loses writes.

**Still open** if 1 MiB or more is free at the close and the writes need more than is free. So it is if the disk fills after the close, as the script now has it. A local disk gives `SIGBUS` when a page is first written. FUSE tells
its server of neither `mmap` nor that write, and drops the answer to a write-back. So the only other way is to reserve a file's whole size at each open for reading and writing, which would refuse
to open a database or disk image that is larger than the free space. `msync` and `lockbox sync` do fail, and `status` names the file.
