# A conflict by `put` left an ignored file on the other side

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** A `put` of a marked project conflicted. Its `.env` went into the other device's side, `get` then deleted the local one, and settling the conflict deleted the last.

**Cause.** The copy's side is a new directory. Its ignored files had been saved in the mirror of the old one, and followed that.

**Fix.** Once the new side has the name, the ignored files are moved to it.

**Left.** A kill between the two steps leaves them in the conflict copy.

**Test.** `TestAPutThatConflictsKeepsItsRulesAndIgnoredFiles`.
