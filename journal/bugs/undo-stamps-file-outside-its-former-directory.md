# An undo brought back a plain file as a change to a unit

**Found by** a model's random restores.

**Symptom.** A file had left a directory before that became a unit. An undo of its deletion refused the unit as busy, and a later new circle lacked the file.

**Cause.** The file's edit was written again under its first name, beside its move, and so got the unit's stamp.

**Fix.** Such an edit is written under the name that the move gives it. The cost: a later undo of that move leaves the file where it is.

**Test.** `TestAnUndoPutsBackAFileThatHadLeftBeforeTheMarker`.
