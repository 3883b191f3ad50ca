# On Windows, a rename could stop the whole drive for a download

**Found by** reading WinFsp's `fuse_intf.c`, which holds one lock for the volume during a rename. It has not been seen on WinFsp.

**Cause.** A file that is moved over another becomes that file's next version, and a save is whole on its author's disk. So the rename fetched it first.

**Fix.** There the rename fails as busy, and the file is fetched meanwhile and kept for ten minutes (`files.FetchingApart`). If the fetch fails, the next try gives that error. A move to a new name needs no content, and works as before.

**Options.** Fetching at the open that comes before a rename would hold the same lock, shared, and FUSE's open does not say that a rename follows. Renaming without the content would retire a file for bytes that may never come.

**Test.** `TestARenameDoesNotWaitForADownload`, on the adapter, in `.ci/libfuse`.
