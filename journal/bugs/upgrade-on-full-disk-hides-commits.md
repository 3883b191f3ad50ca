# An upgrade on a full disk hid commits

**Found by** a model testing the operator's tools in 0.3.0.

**Symptom.** The mount and `get` gave a database without the commits in its log, and one write then made that everyone's.

**Cause.** The log could not be folded. The mount hid it, and every reader of one file took the database for whole.

**Fix.** A database is given with its old log's commits, or not at all. `get`, `cat`, `export` and the API lay the log over it as they read, which needs no room. The mount folds it at the open, and fails if it cannot, as SQLite does on a full disk. Each open of a file whose size is a multiple of 512 costs two more lookups.

**Test.** `TestAnUpgradeOnAFullDiskHidesNoCommitAndNoLink`.
