# Two leave unwarned on an offline holder (rank 3)

**Open. Found by** the tester of the fixes to copies and catching up. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/two-leave-unwarned-on-an-offline-holder.py) shows it.

M13. Two online holders leave at once, and the last is offline. Neither is warned. In turn, the second is.
Cause: `PlanLeave` runs before the fence, and `confirmed` takes an offline report for sure.
For users: retire one device at a time.
