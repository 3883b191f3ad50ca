# "Bring back all of them" restored more than it showed

**Symptom.** Found by the tester of the pages. Files that another device deleted after the page was drawn came back too.

**Cause.** The form's mark covered only the directory's own version.

**Fix.** It covers the count of deleted items, and the newest hundred. The page also says when some did not come back.

**Test.** `TestUIBringsBackOnlyWhatItListed`.
