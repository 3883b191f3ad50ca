# A start gave up on a slow depot

**Found by** a model testing this release before it was cut. 0.4.0 has it. With two of three hubs frozen, a device connected to the third, and after 5 s said that a file which that hub held did not exist.

**Cause.** A start gave the depot 3 s from the hub's answer. With two keepers silent no hub can vouch for the log, so the device itself waits 5 s before it speaks to the depot, which then waits for the others.

**Fix.** While a hub is connected, or a depot has shaken hands, a start waits until the depot has answered or every keeper has been tried in vain, for 30 s more at most.

**Cost.** With hubs that answer and depots that hang, the first read after a start or a waking takes 33 s, and not 3.

**What is left.** A hub that has itself just stood still keeps its depot shut for a minute, unless another keeper answers it. It says so, and the device then opens what it has, as with no hub.

**Test.** `TestAStartWaitsForTheDepotOfAHubThatHasAnswered`, in `replica`.
