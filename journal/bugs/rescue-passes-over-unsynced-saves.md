# A rescue passed over unsynced saves in silence

**Symptom.** The laptop's last saves fitted neither the depot nor its inventory, and the desktop was off. The rescue said that it had the folder as of after those saves.
It gave the earlier version of one, did not list the other, and `status` said that all was safe. Its count of files also varied from run to run, if there was a repository.

**Cause.** Such a save waits, as any unsynced one does, and is told of only once every member has denied it. The count left out the files that had come, and that waited for the rest of their unit.

**Fix.** `rescue` names the saves that were not kept. `status` names those that the depot has lacked, and is not safe, until they come or are given up. The count includes what a unit has parked.

**Tests.** `TestARescueNamesTheUnsyncedSavesThatWereNotKept` in `internal/replica`, and `TestARescueNamesAnUnsyncedSaveThatTheHubsHaveNotKept` and `TestARescueCountsARepositoryThatIsStillArriving` in `test/e2e/rescue`.
