# Three added hubs passed for a loss

**Found by** the tester of the fixes to hubs. An organisation grew from one hub to four. `evict` by name then failed for a sleeping circle, and the first `offboard` of anyone exited 3, saying that the hubs had lost their records.

**Cause.** Three young disks may be all the keepers of some circle, so they count as a loss. The admin [tells young hubs how far back their logs go](moved-hub-never-finishes-offboarding.md), but did not before adding one.
It became plain use once names and offboardings went by that time for everyone.

**Fix.** The admin does so before every change of hubs. That left three hubs that are added at once, since an admin could not tell an added hub's first disk from its second, and forgiving both would hide a real loss.
Each hub now notes the first mark that it ever has from another. An added hub whose disk is no younger than that, by its own clock, has lost nothing, and is left out of the count.

**Wrong guess.** Such a hub could take the age of its witness. But the witness may be the one old hub in four that has lost nothing, and the others' loss would be forgotten at the next removal.

**Test.** `TestHubsThatAreAddedInTurnAreNoLoss` and `TestHubsThatAreAddedAtOnceAreNoLoss`, each with hubs intact and emptied.

**Cost.** `hubs add` makes up to two more calls to each hub. A starting hub writes its first mark before it serves.

**Left.** The old hubs must run this release. If three added hubs all lose their disks before any old hub has met them and saved that, which takes 10 s, the loss is not noticed.
They can then have lost only what devices told them meanwhile, or what an old hub handed over in those seconds before it was killed.

**Open.** If the only old hub loses its disk before any `refill` or further change, its notes go with it, and the added hubs count as lost again. Nothing else shows that their disks are their first, so the doubt stays.
The tester of this fix found it, and `lost-witness-passes-for-a-loss.py` shows it.
