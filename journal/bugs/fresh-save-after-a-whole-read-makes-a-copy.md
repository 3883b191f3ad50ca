# A new text, saved after a whole read, made a conflict copy

**Found by** a model that checked a record of clients' requests against the promises. 0.3.0 did not do it.

**Symptom.** A long-lived program read another device's version, and wrote something else over it. That version stayed as a conflict copy, also inside a unit (K5).

**A wrong guess.** We blamed the return of files that are deleted unread. In the three flags whose steps we read, nobody had just deleted the name.

**Cause.** A second reading is not believed if the save is nearer to the first, since it may have been for a backup. But a text that shares nothing with either is always nearer to the shorter one, and every file is presumed to have been empty.

**Fix.** In a unit, the save must keep a line of the earlier version. A process that has read all of a version replaces it, unless something shows that it saved an older one.

**Cost.** A program that backs a file up outside the folder, under no backup's name, and then saves an old buffer in which it has changed every line, replaces the other edit, which goes to history. That includes most compressed files. On the mount its calls are those of the first program. So [outside units the spare copy stays](stale-save-that-keeps-no-line-drops-an-edit.md).

**Test.** `TestAProgramThatReadsEachVersionMayWriteSomethingNewInAUnit`.
