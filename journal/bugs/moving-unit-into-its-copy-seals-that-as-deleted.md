# A move into a conflict copy seals that as deleted

**Found** by a model, in schedule 13000264 of `TestUnitsWithADepot`. A unit was moved into its own conflict copy. An undo of later work there deleted the copy, and succeeded.

**Cause.** That change also gives the copy its name for good, which replaces its directory's version. The seal took that for a deletion. It did little harm until [a deleted state was read as empty](undo-revives-look-of-deleted-repository.md).

**Fix.** A change deletes a directory only if none of its drafts writes that again.

**Test.** `TestMovingAUnitIntoItsConflictCopyDoesNotCountAsDeletingThat`.
