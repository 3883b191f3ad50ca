# A rescue passed over unsynced saves in silence

**Symptom.** The laptop's last saves fitted neither the depot nor its inventory, and the desktop was off. The rescue said that it had the folder as of after those saves.
It gave the earlier version of one, did not list the other, and `status` said that all was safe.

**Cause.** Such a save waits, as any unsynced one does, and is told of only once every member has denied it.

**Fix.** `rescue` names the saves that were not kept. `status` names those that the depot has lacked, and is not safe, until they come or are given up.

**Not explained.** In that case the count of listed files also varied from run to run. The guess was that it left out what a unit has parked, but a repository that is kept whole gave the right count in 10 of 10 runs without that change, so it was taken out.
Saves that no inventory keeps may still come from ordinary parcels as the count is made, which would explain it.

**Tests.** `TestARescueNamesTheUnsyncedSavesThatWereNotKept` in `internal/replica`, and `TestARescueNamesAnUnsyncedSaveThatTheHubsHaveNotKept` in `test/e2e/rescue`.
