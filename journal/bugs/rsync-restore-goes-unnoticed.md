# A hub did not notice a restore by rsync

**Symptom.** Found by the tester of the fixes to hubs. After `rsync -a --delete` from a backup, `offboard` exited 0 and missed a circle that the hub had lost.

**Cause.** A restore shows by the birth time of the `memory` file. That file never changed, so rsync left it alone.

**Fix.** The hub rewrites it with each mark, every 10 s, and as it stops. Rewriting it only at a start would miss a backup of the running hub.

**Test.** `TestAHubRewritesItsMemoryAsItRuns`.

**Cost.** One more small synced write every 10 s.

**Left.** A file system's own rollback keeps birth times. Only other hubs can show that.
