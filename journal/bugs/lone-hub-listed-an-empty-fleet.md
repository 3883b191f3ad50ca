# A hub that came back empty and alone told the admin that there were no devices

**Symptom.** In the outside check, the admin could reach only one hub, which had just restarted with no disk.
After two seconds `lockbox admin devices` printed an empty list and exited 0.

**Cause.** A hub that reaches no other serves what it has, so that evictions go on during an outage. It made no
difference between showing a circle and saying that there are no more.

**What let it in.** The lone hub was tested only with its disk intact, and only as devices see it.

**Fix.** Until [other hubs have vouched for it](emptied-hubs-vouched-for-each-other.md), it refuses the fleet's list, its counts, and empty answers. It does so with any
disk, since it cannot tell an old one from a current one. Refusing everything would have stopped evictions just
when most hubs are down. So one user's devices, or the list of evictions, can still be out of date on such a hub.

**Test.** `TestALoneHubDoesNotPassForTheWholeFleet`.
