# A write through a mapping is lost on a full disk (fixed in part)

**Found by** the tester of clients.

**Symptom.** On a full disk a program mapped a file, closed it, and wrote through the mapping. No call failed, and a kill lost the writes.

**Cause.** Pages that the editor has no room for wait in `openFile.backlog`, in memory. The program has closed the file, so no call is left to fail.

**Fix.** The `close` is that last call. If under 1 MiB is free, and the closer still has the file mapped for writing, it fails with `ENOSPC`. It costs one `statfs` for each close of a file that was opened to read and write.

**Test.** `TestClosingAMappedFileOnAFullDiskFails`.

**Still open** if the disk fills after the close, as [the script](../../test/known/testdata/mapping-closed-first-lost-on-full-disk.py) now has it. A local disk gives `SIGBUS` when a page is first written. FUSE tells
its server of neither `mmap` nor that write, and drops the answer to a write-back. So the only other way is to reserve a file's whole size at each open for reading and writing, which would refuse
to open a database or disk image that is larger than the free space. `msync` and `lockbox sync` do fail, and `status` names the file.
