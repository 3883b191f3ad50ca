# A sync before a file's first write hangs the mount

Found by the outside check, at seed 8010.

**Symptom.** An editor moves a file aside and creates it again. Before its first write, someone runs `sync`. That file, every later `sync` and most of the mount hang until the device is killed.

**Cause.** The file counts as half rewritten, but has no lease until it is written. Asking whether that lease is an ignored file's panicked in the API's handler, with the file's lock held.

**Fix.** `Folder.Ignores` takes a nil lease, for all its callers.

**Test.** `TestSyncBeforeTheFirstWriteOfASaveByRename`.
