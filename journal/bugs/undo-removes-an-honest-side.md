# A large undo lost sides of conflicts

**Symptom.** Found by the tester who checked a record of clients' requests. After a thief renamed 200 files that were in conflict,
the undo left out 10 to 15 honest edits, and exited 0.

**Cause.** The rename had set one side apart as an echo. If a step of the job ended between striking the echo and looking at its
original, the undo took its own strike for another device's later deletion.

**Fix.** An undo strikes nothing until all is back, so a second run after a crash is right too. It keeps an echo whose original
cannot come back for want of content.

**Test.** `TestUndoKeepsEachSideWhereverItsStepsEnd`, which ends a step at every pause.

**Cost.** During a large undo, the thief's new files stay until its end.
