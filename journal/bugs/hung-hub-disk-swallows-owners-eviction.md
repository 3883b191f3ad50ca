# A hub with a hung disk swallowed an owner's eviction

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. After 60 s no hub had the eviction, the laptop unlocked, and all three hubs were called ready.

**Cause.** The session's reader waited for the disk, while the heartbeats went on. A device moves only when those stop.

**Fix.** A hub is ready only while its writes end. With one overdue by 7.5 s it fails its health checks, takes no more devices if it has a peer, and sends a lease that names every keeper, so its devices go to those. [A hub that says when it cannot work](../hub-readiness.md) has the options.

**Test.** `TestAnOwnersEvictionPassesAHungDisk`.

**A hang of `shares/` alone** was not timed, so such a hub gave no piece and passed for ready. Each use of a share's file is now timed too. `TestAHubThatCannotWriteItsSharesIsNotReady` shows it.
