# A second unread deletion at a name forgot the first

Found by a model that recorded real programs on three mounts. Release 0.3.0 has it too. `tar` deleted one device's unread version, another's took the name, and `tar` deleted that too. Only the second came back.

**Cause.** A name had one debt, and each deletion replaced or cleared it. Nor was it paid if the second half of the save found the name filled, and wrote over that.

**Fix.** A name keeps its earlier debts when another device's version is deleted there, unless that has the same bytes or an edit has been made from them. A save over a name that was filled between its two halves pays them too.

**Left.** A name keeps its last four debts. One that has been filled from elsewhere for over a minute pays them only when it is next found empty.

**Tests.** `TestAnUnreadDeletionIsOwedThoughAnotherVersionTakesItsName`, `TestAnUnreadDeletionIsNotOwedOnceItsFileHasBeenEdited`.
