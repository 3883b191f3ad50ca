# A device with no history brings back no database

**Open. Found by** the tester of the fixes to databases. It is what is left of [logged-commits-lose-to-rename-or-deletion](logged-commits-lose-to-rename-or-deletion.md), and 0.2.0 does the same.

**Shows.** A device with `--history-days 0` deletes or renames `db` while another, apart, leaves commits in `db-wal`. Only the log is left.

**Cause.** Only the deleting device can tell that it had not seen the commits, and it has forgotten both the database and its own deletion.

**Not fixed.** No fix was tried. Another device still has the bytes, but cannot tell this from a wish to be rid of the database, since a deletion does not say which version of the log it had seen. That would be a change of format.

**Test.** `test/known/testdata/deleter-without-history-revives-nothing.py`.
