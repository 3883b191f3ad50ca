# A restore left out the conflict copy of a file that was linked apart

**Found by** the tester of the fixes for restore. It came with [an earlier fix](restore-after-undo-gives-undone-bytes.md), and was in no release.

**Symptom.** Apart, A edited `a` and ran `ln a e`, and B edited `a`. Each copy was then deleted before its file. `restore` of the directory exited 0, with A's edit under no name.

**Cause.** Deleting A's side strikes the move that made the link, while B's side stays. `struckAlone` took that for an undo of A, and the echo that set A's side apart
for a file that A had made since.

**Fix.** A struck move shows an undo only if its own bytes stayed. An echo is never taken for the undone device's work.

**Test.** `TestRestoreGivesBackTheCopyOfAFileThatWasLinkedApart`.
