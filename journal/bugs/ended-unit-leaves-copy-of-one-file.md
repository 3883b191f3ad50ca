# An ended unit leaves a conflict copy with one file

**Found** by a model, in schedules 9007298, 11001141, 12000708, 11002287 and 12003892 of `TestUnitsWithADepot`.

**Cause.** Before a directory is ended, what its heir lacks is kept as a file that was saved before the unit was known. Two kinds of file passed for such. One was a looked-at index, once the directory had a conflict copy's name for good and so was no longer known as git's. The other was a file of the basis, which one side had moved and the other deleted.

**Fix.** An index counts as a look by the last kind that the directory had. A version of the basis is never missed, since the unit's maker had it.

**Test.** `TestALookGivesARenamedCopyNoCopy` and `TestAFileFromBeforeAFoundingGetsNoCopyOfItsOwn`.
