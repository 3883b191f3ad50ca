# `status` counted turns for an edit that needed one

**Found by** a model testing [whole deposits](../whole-deposits.md), which caused it.

**Symptom.** After a small edit of a file larger than the depot, `status` and `sync` said that another device had to be on about four more times. Once was enough.

**Cause.** The edit is no longer called deposited, so its whole size counted as still to cross, though its difference was in the depot.

**Fix.** A rest that is not being sent takes no turns. If only such edits wait, one is left.

**Cost.** None.

**Test.** `TestAnEditWhoseDifferenceHasGoneTakesOneSitting`.
