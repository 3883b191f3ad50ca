# The page restored over an edit made after its list

**Found** by a model testing 0.3.0, in the page.

**Symptom.** It did not ask again.

**Cause.** The form's mark covered actions and paths, which the edit left as they were.

**Fix.** It covers the version at each listed path. An edit between that check and the restore is still replaced, and stays in history.

**Test.** `TestUIRestoresADirectoryToADate`.
