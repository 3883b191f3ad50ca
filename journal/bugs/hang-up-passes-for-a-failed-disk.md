# A hub logged a failure of its disk when a caller hung up

**Found by** the tester of the operator's tools, once, in a hub's log: `the disk has failed`, with `context canceled`.

**Cause.** The wait for a write also ends with the caller's connection, and every error from it was put down to the disk.

**Fix.** That call is still refused, but nothing is logged.

**Test.** `TestACallerWhoHangsUpIsNoFailureOfTheDisk`.
