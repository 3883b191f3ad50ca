# A rename showed a unit before its files

**Found by** a model, with `TestUnitsWithADepot` (7003130 and 7009682).

**Symptom.** A directory was filled, renamed to `two.app` and changed. A device that was catching up showed `two.app` without one of its files.

**Cause.** The rename has no stamp, so it showed while the founding was parked, along with the successor of that file.

**Fix.** The receiver parks the rename with the founding. That takes an earlier name to stay under, so [two such schedules still fail](unit-schedules-fail.md).

**Test.** `TestARenameThatMakesAUnitShowsWithAllItsFiles`.

**The rest.** If the directory's first name had come as a stub, it had none to stay under (schedules 7000836 and 7007255). It is now hidden, like any new unit. If its maker is lost, it shows with what it has and is not deleted.
`TestADirectoryWhoseFirstNameWasSkippedIsHiddenUntilItIsAWholeUnit` shows both.

**A first name that waited.** If that name had come whole and never shown, it left a ghost, and the directory was taken for a deleted one (schedule 17002625). The rename then showed at once, and merged with this device's own bundle of that name.
A ghost now counts only if something else has replaced that name: `TestADirectoryWhoseFirstNameNeverShowedIsHiddenUntilItIsAWholeUnit`.
