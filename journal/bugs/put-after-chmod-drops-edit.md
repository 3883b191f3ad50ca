# A chmod let put replace another device's edit

**Symptom.** Found by the tester of commands. After a `chmod` or a rename here, `put` replaced an edit from elsewhere with no
conflict copy.

**Cause.** `put` replaces this device's own saves, and went by the entry's author, who may only have touched it.

**Fix.** It goes by `View.Writer`, which follows the same bytes back through moves, echoes and a copy that was moved over its
file. Dropping the rule for own saves was rejected: putting two local files in turn to one path would then make conflicts.

**Test.** `TestPutKeepsAnEditThatNothingHereHasRead` and `TestWriterIsWhoGaveTheBytes`.
