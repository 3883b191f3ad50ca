# "Bring back all of them" rolled back a file of the directory's name

**Symptom.** Found by the tester of the pages. It said "Restored.", and the live file had its older bytes.

**Cause.** The button sent a plain restore, which for a file means one version back.

**Fix.** A path that ends in a slash restores only a directory, and the button sends that. No restore puts a directory where a
file has taken its name, or a name above it.

**Test.** `TestUIBringsBackOnlyWhatItListed` and `TestRestoreOfADirectoryNeverTouchesAFile`.
