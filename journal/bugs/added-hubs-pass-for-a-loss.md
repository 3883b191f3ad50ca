# Three added hubs passed for a loss

**Found by** the tester of the fixes to hubs. An organisation grew from one hub to four. `evict` by name then failed for a sleeping circle, and the first `offboard` of anyone exited 3, saying that the hubs had lost their records.

**Cause.** Three young disks may be all the keepers of some circle, so they count as a loss. The admin [tells young hubs how far back their logs go](moved-hub-never-finishes-offboarding.md), but did not before adding one.
It became plain use once names and offboardings went by that time for everyone.

**Fix.** The admin does so before every change of hubs.

**Test.** `TestHubsThatAreAddedInTurnAreNoLoss`, with the first hub intact and emptied.

**Cost.** `hubs add` makes up to two more calls to each hub.

**Open.** Three hubs that are added before any of them is ready still pass for a loss, and `refill` does not cure it. Evicting by id works, and so does a second `offboard`.
An admin cannot tell an added hub's first disk from its second, and forgiving both would hide a real loss. The other hubs' marks might tell, but they are swapped
in both directions at once and saved only every 10 s. That was not tried, since a mistake there would evict the wrong device.
