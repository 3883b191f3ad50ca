# An ignored database was overwritten by another device's log

**Found by** the tester of clients.

**Symptom.** Under the rule `*.db`, two devices each had their own `dev.db`. A's `dev.db-wal` was synced, and SQLite on B replayed it. B's rows were gone for good.

**Cause.** Only editors' names were kept with an ignored file.

**Fix.** `-journal`, `-wal` and `-shm` are [working copies](vim-swap-of-new-ignored-file-is-sent.md) of their database. Those of a synced database stay synced. A device of 0.2.0 still sends
its own, so another device's log is also hidden beside an ignored database, and this device's can take the name. It shows again once the database is gone.

**Test.** `TestLogGoesWhereItsDatabaseIs` and `TestAnotherDevicesLogIsHiddenBesideAnIgnoredDatabase`.
