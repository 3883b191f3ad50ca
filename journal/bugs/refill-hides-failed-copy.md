# `refill` succeeded though it had failed to copy the evictions

**Found by** the tester of the fixes for admins. It is a gap in [an earlier fix](restored-admin-home-loses-evictions.md), b3ad4f6e. 0.2.0 never copies them.

**Symptom.** A hub restarted, or the admin pressed Ctrl-C, while a restored home ran `refill`. It exited 0 and had copied nothing.
After a loss of the hubs' disks, `refill` and `restore-shares`, an evicted laptop's disk opened.

**Cause.** To pass over the refusal of a hub that has just lost its disk, `Refill` dropped every error of the copy, and the list of hubs that had not answered.

**Fix.** A hub refuses that question only when it has no evictions, so the refusal counts as an empty list. Any other failure fails the command, and a hub that lists nothing in time makes it exit 3.

**Test.** `TestARefillThatSucceedsHasCopiedTheEvictions` drops the link, or interrupts the call, at each write in turn.

**Cost.** A `refill` that meets such a fault must be run again.
