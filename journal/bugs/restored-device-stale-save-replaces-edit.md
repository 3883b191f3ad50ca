# A restored device saved over its own later edit

**Symptom.** Found by the tester who checked a record of clients' requests. A home was put back from a backup, and an editor read a file. The later version that
the device had once written then arrived, and the editor's save replaced it with no conflict copy. So it did beside a running copy of the home.

**Cause.** The mount, `put` and `PUT` took any version in this device's name for one that was written here.

**Fix.** The replica keeps the set of versions in its name that it first had from a peer, and those count as another device's. The set is at the end of the index's state,
and a rebuild finds it again from a flag that envelopes already had.

**Test.** `TestRestoredDeviceKeepsItsOwnUnseenVersion`, for three ways to save and for `put`.

**Not taken.** Trusting only what this run has written would make conflict copies after every restart.

**Cost.** After a store is emptied and refilled, a `put` from a new place over the device's own file makes a conflict copy. Versions that came back under 0.2.0 are not in the set.
