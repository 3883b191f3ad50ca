# An untouched put changed modes

**Symptom.** Found by the tester of commands. The top directory got the mode of the local one, and sticky bits were stripped.

**Cause.** `get` noted a mode that it had not set, and `put` wrote modes that had not changed.

**Fix.** The note of such an item says that its attributes are unknown, and `put` sends only attributes that differ from the note.

**Test.** `TestPutOfAnUntouchedCopyChangesNothing`.

**Cost.** A `chmod` of that item before the next `put` is not seen.
