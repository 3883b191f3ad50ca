# After a restart, a stale editor replaced another device's edit

**Symptom.** Read a file through the mount, let another device edit it, restart the daemon, and save. The other edit
went to history with no conflict copy.

**Cause.** The table of versions that programs had opened was kept only in memory.

**What let it in.** It was known, and the manual listed it as a limit. A service that restarts by itself makes it an
ordinary event.

**Fix and test.** The table is [kept in the home](../mount.md#across-a-restart), sealed. `TestStaleBuffer` now plays
its eleven saves across a stop and across a kill too.
