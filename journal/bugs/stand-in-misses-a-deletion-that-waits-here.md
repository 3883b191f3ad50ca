# A save was not called deposited behind a deletion that waited only here

Found by the simulator, in seed 8700500155 of `tight-two`.

**Symptom.** A small save was in the depot and would have shown on the other device, yet was never called deposited.

**Cause.** It followed a large file of its author's, which the other device had deleted. That deletion had passed there, and waited here for a video. The stand-in asked the tree who had replaced the large file, and the tree knows that only once the deletion is in effect here.
So the large file stayed pending in the stand-in.

**Fix.** The stand-in reads what a passed version replaces whenever that version waits here.

**Test.** `TestADeletionThatWaitsOnlyHereKeepsNoChangeFromBeingDeposited`. It passed without the fix until it asked for an earlier verdict, since a stand-in that starts later finds the tree up to date.
