# Pages from a failed fsync could pass for durable in the next run

**Symptom.** In one simulated schedule of 10,000, a device showed a file whose envelope would not have survived a
power cut.

**Cause.** Linux marks pages clean when writing them fails. The store truncates them away, but the process was killed
first. The next run read them from the cache, synced without error, and vouched for them.

**What let it in.** The cure ran in the store, some steps after the failure, and did not cover the syncs that open a
store at all.

**Fix and test.** The failing `Sync` call itself now drops the file's cached pages, and the simulated disk does the
same. This narrows the window to the gap between two system calls, which the simulator cannot enter, and it has not
been tried on a real failing disk. [The gap proved wider than that](killed-in-a-failing-write.md).
