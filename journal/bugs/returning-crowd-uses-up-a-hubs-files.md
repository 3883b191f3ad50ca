# A returning crowd used up a hub's open files

**Found** in [the run of three regions](../three-regions.md), where hubs that came back reached their limit of 20,000.
On one machine, a hub with a limit of 256 was paused while 1,500 stand-ins for devices each began a handshake. It then failed to accept 358 times, and `admin evict` said that no hub answered. With 50 it passed.

**Cause.** The hub accepted without bound. The line was compared with the limit only after a client had waited for 2 s, and that left out handshakes, unlocks and those who would not wait.

**Fix.** Every accepted connection is counted until it ends. A device that finds a quarter of the reserve in use is turned away at once, so the kernel's queue drains and an admin gets through. At half, the hub stops accepting.
The same run then never failed to accept, and the eviction was accepted. The large run was not repeated, so it may have had other causes too.

**Cost.** A device that is turned away loses its place, and tries again.

**Test.** `TestACrowdInLineLeavesFilesForAnEviction`.
