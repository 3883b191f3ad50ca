# An undo exited 0 without some honest work

**Found by** a model, with `TestALateUndoEndsAsOneThatHadEverything`.

| What was lost | Cause |
|---|---|
| A member's work in a side of a unit that the thief deleted, or took back, while the unit forked | Nobody copies such a side, and the undo looked only at those that show. |
| A member's work in a unit that the thief overwrote, if a member then built on that | Only the last honest state was kept beside the unit. |
| A conflict copy that a member and the thief had both set apart | To strike the thief's echo deletes the original, and so the member's echo. |
| A conflict copy that the thief deleted, once a member had edited the thief's version of the other side | The sides share an id, and any later edit counted as taking up both. |
| A file that the thief moved out of a unit which a member then deleted, or from a refused unit into another | It has a new id, and passed for the thief's own. |

A wider undo also left the thief's bytes in a side that an earlier one had returned, since that side began a new family.

**Test.** Each is a story in `TestUndosOfTheftsThatAreEasyToGetWrong`, but for `TestWhatHasMovedBetweenUnitsStaysUntilItsOwnGoesBack`.

**Also.** If the thief changed a unit and deleted it while a member moved it, the refill passed for a user's restore, and the earlier changes stayed. A refill now leaves each file to its author's account.
A late rename of a unit stayed beside the name that an undo had put back, and one from before a conflict needed a second run.
