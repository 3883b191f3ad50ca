# Restoring a directory left out a linked file's conflict copy

**Symptom.** Found by the tester who played the journal's admitted limits. `restore d` exited 0 with one side of the conflict.

**Cause.** It gave the name back as `ln` does, which first sets the other sides apart.

**Fix.** It gives the name to all the sides, as the deletion had taken it from all.

**Test.** `TestDroppedNameComesBackWithItsConflictCopy`.
