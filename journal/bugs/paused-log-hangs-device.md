# A terminal stopped with Ctrl-S kept a device from hearing of an eviction

**Found by** the tester who played public reports about other tools.

**Symptom.** With `up` in a terminal that took no output, the next "connected" line hung the device. It did not hear of an eviction,
and `status` and `lock` never returned. A hub hung an admin's `evict` in the same way, and a hub whose log's reader had gone died of SIGPIPE.

**Cause.** Logging wrote in the caller's goroutine, and callers hold locks: the mesh's, and the hub's answer to an admin. Only `up` caught SIGPIPE.

**Fix.** Moving each log call out of its lock would have left the next one to be found. `up`, `hub`, `ui` and `admin console` now get
their log from one function, `serverLog`, which catches SIGPIPE and writes through package `outlet`. That keeps up to 1 MiB for a reader that has
stalled, and drops whole lines after that.

A plain queue was the first idea. It would have lost the last lines before a crash, and before the `exec` with which a device locks, and each
exit would have needed a flush with its own deadline. So a write waits for its own line for up to 100 ms, unless the reader is already behind.

**Cost.** A goroutine for each line, and 100 ms once at the start of each stall. Lines that still wait when the process ends are lost.

**Tests.** `TestALogThatNobodyReadsStopsNothing` runs a hub and a device on a full pipe and on a closed one.
`TestAStalledReaderCostsOnlyTheLinesPastTheBacklog` has the bounds.
