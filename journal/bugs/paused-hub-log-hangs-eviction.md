# A hub whose log was not read never answered an admin's eviction

**Found by** the tester who played public reports about other tools. With the only hub's terminal stopped, `admin evict` had not returned after 75 s.

The hub logs a submission before it answers. [The device's page](paused-log-hangs-device.md) has the cause, the fix and the test.
