# A hub whose disk hung kept evictions from its devices

**Symptom.** Found by the tester of hubs. One of three hubs had a frozen disk. After `hubs remove` or `revoke`, an accepted eviction never reached the devices on that hub, which still had its heartbeats.

**Cause.** A new hub list was written to disk on the goroutine that reads a peer's connection, under the lock that every reader of the list takes.

**Fix.** Lists and notices from other hubs take effect in memory, and one goroutine saves them. An admin's call still waits for the disk. Moving only the write out of the lock would not have been enough: a revocation
is also saved to the register on the same goroutine, and a pull of notices that was stuck there kept a broken link from being dialled again.

**Test.** `TestAHungDiskKeepsNoEvictionFromAHubsDevices`. On the old code it hangs rather than fails, since the fake clock stops while anything waits for a mutex.

**Cost.** A hub that loses power just after hearing of a list from a peer or a device may have to hear of it again.
