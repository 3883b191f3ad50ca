# "Undo them" acted on a time that was never previewed

**Symptom.** Found by the tester of the pages. With the time edited, the button deleted 151 files that the page never listed, or
did nothing and said that it had.

**Cause.** `ui.undo` checked its mark only if the time was unchanged.

**Fix.** It always does, and otherwise shows the list for the new time.

**Test.** `TestUIShowsTheListForAnEditedTimeBeforeItUndoes`.
