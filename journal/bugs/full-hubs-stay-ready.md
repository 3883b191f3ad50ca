# Full hubs stayed ready

**Found by** the tester of the operator's tools. Under the hub policy the disks of two idle hubs filled. No device could unlock, and `admin hubs` called them ready.

**Cause.** Only a failure of the log ended a hub, and locked devices write nothing to that.

**Fix.** A full or read-only disk ends it wherever that shows, and so does an I/O error in the files that it writes anew every 10 s. One unreadable share does not.

**Test.** `TestAnIdleHubExitsWhenItsDiskFills`.

**Cost.** Such a hub no longer relays until its first write to the log.
