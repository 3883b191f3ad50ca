# How long a device with no hub waits for members

**Problem.** The design gave a returning device half a second to ask the members for a newer log. Two scripts are its counter-examples: a member frozen for 2 s, and one 1.2 s away. The first gave a file to an evicted laptop.

| Option | Result |
|---|---|
| Wait until every dial has ended | A sleeping laptop's address answers nothing, so each wake would wait out a dial's whole time limit. |
| 5 s for all, as for hubs | Simple, but most members are asleep, so nearly every wake would pay it. |
| Keep 0.5 s, and wait longer only for an address that has answered | Costs nothing with sleepers, but a far member's answer is itself later than that. So is any whose first packet is lost, since TCP sends it again after 1 s. |
| 2 s for silence, and 5 s for a member that has answered | Chosen |

Only the last was built.

**What failed.** I first raised the start's 0.9 s everywhere. `TestAnyKeeperTakesAndGivesParcels`, which bounds a start beside a frozen keeper, then failed. Once a hub has said who is online, silence is no longer the only evidence, so those waits are as they were.

21 tests of `replica` failed too. Their world never said that its dials had ended, and so leant on the two old limits. It now plays a shell whose other dials are refused after just that long, and no test's own timing has changed.

**Cost.** By the constants, and not measured: with no hub, and a member whose address is silent, the first exchange after a start or a wake comes after 2 s and not 0.5 s. With a frozen member it comes after 5 s. A refused dial ends the wait at once, and a circle of two never waits.

**Left.** A member that is frozen for over 5 s is like one that is off.
