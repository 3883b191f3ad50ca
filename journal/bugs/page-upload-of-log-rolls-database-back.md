# Uploading a backup with its log rolled a database back

**Found by** a model testing the pages in 0.3.0.

**Symptom.** The page refused `app.db`, since the name was taken, and said that nothing was replaced. It had folded the old `app.db-wal` into the newer database.

**Cause.** The log's own name was free, and a log that is saved beside a database is folded in.

**Fix.** An upload changes no file that it has not added. So a log counts as taken if its database is there, and did not come in the same upload.

**Left.** The API still folds a log that is sent by itself, since that is how a client sends a pair.

**Cost.** One lookup for each such log.

**Test.** `TestUploadedLogChangesOnlyTheDatabaseThatCameWithIt`.
