# A cautious time cost a lone user every file

**Symptom.** Someone with one device changes their phrase on Tuesday and loses the laptop on Wednesday. To be safe they tell `rescue` that they last had it on Monday.
It said that a thief had their phrase, and left them with no folder. A second run with the true time got nothing either. A first day with Lockbox, or `standby on`, did the same.

**Cause.** A standby that a lost device has made since the loss is evicted as a thief's. Its inventories are all later than that time, so none is taken, and the keepers erase its pieces.
The question that was asked first named the standby, and not the files.

**Fix.** Nothing can tell the user's standby from a thief's, so the rescue stops before it signs if it would evict its own admitter and leave no other member. It says when the standby was made.
A later time gets the files, even from a thief's standby, and a new phrase then shuts him out. `--forgo` goes on without them.

**Test.** `TestACautiousTimeDoesNotCostALoneUserTheirFiles` in `internal/shell/device`.
