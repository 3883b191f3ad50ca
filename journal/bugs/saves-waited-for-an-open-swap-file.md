# Vim's saves never left while vim was open

**Found by** a model testing the fixes made since 0.4.0.

**Symptom.** In a folder with any rule, `:w` reached no other device until vim ended, and `sync` failed. An fsynced lock or pid file did the same to its program. The same guard also leaked. A slow `mkstemp` file was sent if its directory was new or had only ignored files, or if its program made a second file.

**Cause.** [The guard](stalled-save-of-ignored-file-is-sent.md) was a state of the program's batch of withheld versions. So all that followed the file's version waited, a copy's batch had no guard, the next file reset it, and a restart forgot it.

**Fix.** It is a fact about the open file, which [has no version](../unfinished-files.md#files-that-may-become-ignored) until it is closed or renamed. An empty one holds nothing up. Litter is no ignored neighbour, and vim's swap file is no temporary one.

**Cost.** `sync` still fails while such a file is open and has bytes, and now names it. If the device stops meanwhile, the file is ignored, [unless it was fsynced](fsynced-file-came-back-ignored.md).

**Tests.** `TestNoSaveWaitsForAFileThatItsProgramKeepsOpen`, `TestASlowSaveOfAnIgnoredFileIsNotSent`, `TestAnOpenTemporaryFileOutlastsAStopAndIsNotSent`, `TestACopyWaitsForTheRenameOfASlowGuardedFile`. The first try gave the file a new batch at its close, and so lost track of one that is then copied to an ignored file: `TestATemporaryFileThatIsCopiedToAnIgnoredOneIsNotSent`.
