# Restore brought back a side that had been thrown away

**Symptom.** Found by the tester of commands. Long after a conflict copy was deleted, `rm f; restore f` gave the copy's bytes.

**Cause.** It took the version that arrived last, and not the one that left last.

**Fix.** `lastGone` goes by the order of removal where this device saw both go. Over a present file, what that has replaced comes
first.

**Test.** `TestRestoreTakesWhatLeftTheNameLast`.
