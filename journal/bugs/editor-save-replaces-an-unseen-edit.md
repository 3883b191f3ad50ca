# An editor's save replaced an edit for which an earlier version stood in

**Symptom.** Found by the tester who checked a record of clients' requests. On such a device, saving as vim does, or deleting and
making the file again, left a synced edit only in history.

**Cause.** As in [stand-in-rm-mv-drop-edit](stand-in-rm-mv-drop-edit.md). `Plan.identify` also gave the backup the unseen bytes,
which were not here.

**Fix.** The same fix. The backup now gets the bytes that the editor set aside, and the unseen version stays beside the save.

**Test.** `TestNoChangeDropsAVersionForWhichAnEarlierStandsIn`.
