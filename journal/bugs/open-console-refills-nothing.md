# An open console refilled nothing

**Found by** the tester of the fixes to hubs. The hubs lost their disks, and an admin opened the console, as the manual says. Their eviction did not come back, and the laptop read a new file.

**Cause.** An admin connects at the first call that needs a hub, and the console's first page makes none.

**Fix.** The console connects as it starts.

**Test.** `TestConsoleRefillsTheHubsBeforeAnyPageAsks`.
