# Some deleted files were not listed

**Symptom.** Found by the tester of the pages. A deleted file was in neither Deleted nor the search if a directory or a conflict
copy had its name.

**Cause.** `EachGone` wanted a name that nothing at all claimed.

**Fix.** It wants only that no file shows there.

**Test.** `TestUIBringsBackOnlyWhatItListed`.
