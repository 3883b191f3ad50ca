# Put brought back names that had been renamed away

**Symptom.** Found by the tester of commands. Putting a tree back made duplicates of all that another device had renamed.

**Cause.** An untouched file was skipped only if history showed its deletion, and a rename leaves none at the path.

**Fix.** A copy that came from `get` is skipped unless this device deleted it.

**Test.** `TestPutOfAnUntouchedCopyChangesNothing`.

**Left.** A copy that was only ever put still needs a deletion in history. Skipping those too was rejected: `put tree t; mv t old;
put tree t` would save nothing. A script shows it.
