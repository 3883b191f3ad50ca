# A removed directory is reported as a file

Found by a model, when `TestSavingInsideADeletedDirectoryRevivesIt` failed once on a busy machine. A watcher got `DELETE` without `ISDIR` for a directory that another device had removed.

**Cause.** The notifier told what had been at a name by its node. Any lookup that came first, as the helper's own can, had already taken that from the name. This was found by reading, and the failing run was not traced.

**Fix.** A directory remembers which of its names have been left by directories, until the notifier has looked at them.

**Test.** `TestARemovedDirectoryIsReportedAsOneThoughALookupCameFirst`.
