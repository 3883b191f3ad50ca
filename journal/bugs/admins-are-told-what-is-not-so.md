# Admins were told five things that were not so

**Found by** models testing 0.4.0, and the last two by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `admin devices --outdated` left out devices of 0.1.0, and early builds from source. | A version that cannot be read passed for new. | A member that has connected and given no version is too old. A hub notes `0.2.1-or-earlier` for one that speaks such a protocol. | `TestTheOldestReleasesAreTooOldToSync` |
| `admin evict` warned of an ignored file after any `git commit`. | Members and hubs were given the count with the units' scratch, and `status` the count without. | There is one count. | `TestMembersAreNotToldOfAUnitsScratch` |
| An admin of 0.3.1 saw each standby as a member that was never seen, for a script to evict. | Hubs listed it so, as that release reads the log. | The fleet's list leaves it out for them. One user's list is from the log, and still has it. | `TestAnAdminOfVersion4IsShownNeitherAStandbyNorItsShare` |
| `admin locks` said `yes` for a time just after a kill. | A hub dates a frame when it reads it, which can be 8.5 s late. | A contact shows only that the device ran 8.5 s earlier. | `TestAContactShowsThatADeviceWasUnlocked` |
| It could say `no` after an unlock through two hubs that have been removed. | Their records go with them, and one may have been only a former keeper. | Once enough hubs for an unlock have gone since the time, the answer is `unknown`. | `TestNoUnlockIsRuledOutOnceTwoHubsHaveGone` |

**Cost.** The last two answer `unknown` more often, the last even if those hubs never kept the circle.
