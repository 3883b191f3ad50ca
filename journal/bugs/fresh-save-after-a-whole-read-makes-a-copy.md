# A new text, saved after a whole read, made a conflict copy

**Found by** a model that checked a record of clients' requests against the promises. 0.3.0 did not do it.

**Symptom.** A long-lived program read another device's version, and wrote something else over it. That version stayed as a conflict copy, also inside a unit (K5).

**A wrong guess.** We blamed the return of files that are deleted unread. In the three flags whose steps we read, nobody had just deleted the name.

**Cause.** A second reading is not believed if the save is nearer to the first, since it may have been for a backup. But a text that shares nothing with either is always nearer to the shorter one, and every file is presumed to have been empty.

**Fix.** If the process has written nothing else since that reading, a save that keeps no line of the earlier version is a new text: see [the decision](../stale-saves.md#a-second-reading).
The first fix said so of every save in a unit, and [lost an edit](stale-save-that-keeps-no-line-drops-an-edit.md) there.

**Test.** `TestAProgramThatReadsEachVersionMayReplaceTheLast`.
