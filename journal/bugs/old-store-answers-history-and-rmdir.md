# `history` and `rmdir` answered from an old store

**Found by** the tester of the core. 0.2.0 has it too.

**Symptom.** On a device whose `store/` came from a backup, and which said `catching-up`, `history` called a replaced version current. `rmdir` on the mount succeeded on a directory that held a synced file. No bytes were lost.

**Cause.** History was doubted only when nothing was found. Only a recursive removal asked whether a directory might hold more.

**Fix.** The API's history refuses whenever the name itself is in doubt. Every removal of a directory goes through one function that asks.

**First try.** The doubt went into `History.Of`. That has a dozen callers inside the product, among them the recovery of drafts and the pairing of SQLite logs, which want whatever history there is. So it moved to the one that answers users.

**Cost.** A device that is catching up lists no history of a doubtful name. `cat --version` still works.

**Test.** `TestOldStoreCallsNoVersionCurrentAndNoDirectoryEmpty`.
