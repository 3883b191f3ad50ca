# A restore just after an undo gave the undone device's bytes

**Found by** the tester of clients. For a single file it was new since 0.2.0.

**Symptom.** B ran `rm f; echo thief > f`, and A undid that. Within a minute A ran `rm f` and `restore f`, and got B's bytes. An undone move or `chmod` came back likewise.

**Cause.** `rm -r` on a mount deletes the sides of a conflict one by one, so `lastDeleted` takes what one device deletes from a name within a minute for one deletion.
An undo brings the old file back before it strikes the new one, so its strike passed for a part of that.

**Fix.** `deletedWith` leaves out what history shows an undo to have struck: a file that the undone device wrote between its change and the undo, and a move or touch that
went while its file stayed. Neither test reads a clock.

**Test.** `TestRestoreJustAfterAnUndoGivesNothingThatWasUndone`. `TestSidesThatAreDeletedOneByOneComeBackTogether` keeps real conflicts whole.

**Not taken.** Leaving out whatever went after a version was put back would drop an honest side of a conflict that the undo had mended.

**Cost.** A name with several deletions in a minute reads its files' past. It was not timed.
