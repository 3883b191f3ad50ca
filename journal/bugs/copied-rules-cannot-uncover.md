# Copied rules could not uncover a file

**Found by** the tester of the mount's fixes.

**Symptom.** A file stayed ignored though the rules that were copied after it had `!` for it.

**Cause.** Only what the present rules did not match was held.

**Fix.** A hold also remembers what its program made that the rules covered. If that program then brings a rules file, those entries for which a pattern with `!` decides are sent with the rest.
Files from before the copy stay ignored.

**Left.** That list is in memory. After a kill the files stay ignored, and `status` names them.

**Test.** `TestCopiedRulesUncoverWhatCameBeforeThem`.
