# An ended unit keeps a move that has lost parked for good

**Found** by a model, in 6 of 2,000 schedules of `TestMarkersAndMovesAmongPartitions`, from seed 20000. Nothing was lost or hidden.

**Cause.** A late change in an ended unit is left to its author, who copies that side and ends it. But the author does not end a move that has lost to another, nor a note that only holds a name.

**Fix.** The device that has parked such versions ends them, if there is nothing else.

**Test.** `TestAMoveIntoANewUnitThatLosesToAnotherIsNotLeftParked`.
