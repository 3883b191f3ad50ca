# A journal overtook its database

**Symptom.** Found by the tester of the mount. With `synchronous=OFF`, a commit stayed in a draft while the next transaction's journal
became a version. The writer was lost, and the other device replayed that journal into a database one commit too old.

**Cause.** Order held among versions, and nothing made a version of a database that is never synced.

**Fix.** A database with unsaved changes is saved when its journal is removed or a new one begins. The journal itself is held back: see
[sqlite-reader-undoes-commits](sqlite-reader-undoes-commits.md).

**Test.** `TestOthersSeeOnlyCommittedTransactions`.

**Cost.** One version for each such commit, where its journal made two.
