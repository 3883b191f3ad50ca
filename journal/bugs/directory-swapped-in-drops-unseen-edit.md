# A directory that was swapped in dropped an unread edit

**Found by** a model testing 0.3.0, in the area of the mount.

**Symptom.** `rm -r site; mv site.new site` left another device's line in no file.

**Cause.** A rename claimed only the directory's own name.

**Fix.** What is deleted unread is owed at its path, and a directory that moves there is searched for such paths. What is moved aside first is judged when it is deleted. That costs a few records for each such deletion. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestASaveInTwoHalvesSparesTheEditAcrossARestart`.
