# rsync's updates overtook its new files

**Found by** the tester of the mount's fixes.

**Symptom.** A bare repository got a ref before its objects.

**Cause.** New files were held, and changes to synced ones were not.

**Fix.** Before rsync or an archiver replaces a synced file, what it has made so far is judged and sent. The cost: rules that come later in that run are too late for those files. Deletions, and writes in place as by `cp`, still overtake.

**Test.** `TestUpdateDoesNotOvertakeHeldFiles`.
