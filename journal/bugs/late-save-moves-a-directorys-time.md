# A file that is saved late moves its directory's time

**Symptom.** `touch new/f; touch -d 2003-03-03 new`, and then a kill. The directory has the time of the next start. `TestDirectoriesKeepTheirTimesAcrossRuns` showed it once, under libfuse.

**Cause.** An empty new file gets its version at its release, which the kernel sends without waiting. That can be served after the next program's call. The next run, and every other device, go by the order of versions, and so find an entry that is newer than the time.

**Reproduced.** Twenty runs on two starved cores all passed. Holding the file open puts its release last for certain, and gave the same failure on both devices.

**Fix.** If a directory is given a time while a new file in it has no version, that file's first save sets the time again.

**Not taken.** Waiting for the release needs a timer, since the mount cannot tell the last close from another. Saving the file first would show an empty one on other devices.

**Test.** `TestAFileThatIsSavedLateLeavesItsDirectorysTime`.
