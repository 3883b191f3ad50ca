# A restore or an undo removed a file that had left a unit which it refused

**Found by** a model testing the real programs. Release 0.3.0 did not do it.

**Symptom.** A file is moved out of a unit. `restore --at` or an undo then refuses the unit, as busy or beyond history, but removed the file from its new place. It was only in history.

**Cause.** A file gets a new id as it crosses a unit's edge, so it passed for one that was made since.

**Fix.** It names its former ids, for pins. A restore keeps it if it is newer than the time, and one of those was in a unit that stays, or is a file that cannot go back. An undo weighs such a file after the units. If history has nothing of a former id, any refused unit keeps the file.

**Later.** In 0.4.0 a restore still removed such a file if it was moved over another, whose id and age it then has. Now what counts is whether the former id is new since the time. The restore names that path as beyond history, and leaves it.

**Tests.** `TestWhatHasLeftAUnitStaysUntilThatGoesBack`, `TestWhatHasLeftAUnitOverAnotherFileStaysUntilThatGoesBack`.
