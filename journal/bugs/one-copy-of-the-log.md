# One flipped bit in the log could stop a device, or make it forget an eviction

**Symptom.** With one byte of a home damaged, the simulator found devices that would not start, and one that came back
without a record that it had reported as seen.

**Cause.** The log is kept twice, but the second copy was written only when the log grew. A device that had seen no
change since joining had one copy. A crash between the two writes left the second stale for good.

**What let it in.** Starting read both copies and took their union, and never wrote the union back.

**Fix and test.** Starting rewrites both copies whenever they differ. The simulator's bit rot holds it.

A longer run then flipped a bit in the version byte. The file read as a newer format, which is never overwritten, so
the device would not start. The checksum is now checked before the version, and `TestLogFile` holds that.
