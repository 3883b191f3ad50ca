# Without their keys, the ignored files were denied

**Found by** the testers of the operator's tools and of the fixes to copies.

**Symptom.** With `ignored/identity/keys` missing, a device started, listed no ignored file and said safe, and `export` exited 0 without them. With that file damaged, `export` wrote no synced file either.

**Cause.** No keys meant that there had never been an ignored file.

**Fix.** Segments without keys are an error, which names the file. The device does not start, since it would put a file of an ignored one's name on the synced side. `export` writes the synced files, and fails.

**Test.** `TestIgnoredFilesWithoutTheirKeysAreNotDenied`.
