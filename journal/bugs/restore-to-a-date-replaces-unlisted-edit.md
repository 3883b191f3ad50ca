# The page restored over an edit made after its list

**Found** by a model testing 0.3.0, in the page.

**Symptom.** It did not ask again.

**Cause.** The form's mark covered actions and paths, which the edit left as they were.

**Fix.** It covers the version at each listed path. An edit between that check and the restore was still replaced. So a dry run now gives a `listing`, which stands for the versions that showed, and the restore replaces no other.
To send each listed path with its version would not have covered a new file, which the restore deletes.

**Test.** `TestUIRestoresADirectoryToADate`, `TestRestoreWithAListingLeavesWhatHasComeSince` and `TestRestoreReplacesNothingThatCameAfterItsList`.
