# Keepers in different sites

Keepers were drawn without regard to place. With 15 hubs in three sites, a given site had two keepers of 24% of circles (calculated). On six real hubs, losing two
made `unlock` fail and left an eviction `pending`.

## Where a site is written

Release 0.2.1 refuses a hub list with one byte too many, and a device that cannot read the list cannot follow the hubs.

| Option | Why not |
|---|---|
| A second version of the list | Old devices would keep their last list for good. |
| A signed appendix, for new programs only | It would have to be stripped from hellos, notices, invites, enrolment files and homes. One serial would name two placements. |
| A notice | Devices do not get the register, and a hub could have the list without the notice. |
| A suffix on the address | Old devices hash and dial the address. |
| **Labels among the revoked keys** | Chosen. It is a trick, it limits a name to 24 characters, and each hub takes one of the 1,024 places. But every release passes the labels on and merges them by union, so a restored root home loses none. |

## The order

Each site's first hub in the rendezvous order is a candidate, and the first three candidates are keepers. The rest keep their plain order. Dealing all the hubs out
site by site would have put a former keeper as far down as eleventh of 40, and an unlock asks only nine.

Changing one hub's site changes at most one keeper of any circle, which a test checks on 20,000 random lists. So the command takes one hub, and waits for the last
change to finish. Two keepers always stay, and those are enough to unlock, to accept an eviction, and to make the newcomer's piece. No protocol for moving was needed.

## Devices of 0.2.1

They ask nine hubs for pieces, so they usually find the new keepers. But they deposit only with the old three, of which 6.6% of circles keep one. Such a home could never
have renewed its keys, or followed the policy.

Letting a former keeper rebuild its piece on demand would have had keepers give parts to hubs that are no keepers. Instead the hubs that are passed over go on holding an old home's pieces, and
the keepers make theirs from any two. Up to five hubs then hold pieces, so "an accepted eviction leaves one" no longer holds, and three rules had to replace it:

- Such a hub gives a piece or a part only on the keepers' word, and not once a keeper that had a piece has none.
- The root key does not count its piece when it asks whether a share is standing.
- It gives no offline allowance, since two keepers must know of each.

Two faults showed only on real processes. With the real 0.2.1 the seal stayed `unknown`: the device tells only the keepers that it knows, so hubs now pass that on.
And with three hubs in a site, `offboard` still exited 1, because any three absent hubs counted as able to hide a circle.

## Measured

| Run | Result |
|---|---|
| Nine hubs get sites, while eight devices, half of 0.2.1, lock and unlock | 92 and 106 unlocks in two runs, and none failed |
| Each of those sites is then cut off in turn, and one emptied | All 20 unlocks of homes that had slept, and all 8 offboardings, went through |
| Six hubs, 80 to 250 ms apart, get sites under 600 clients and 200 evictions | each command 5.1 to 5.5 s; seen at p99 in 0.67 s |

## What a second reading broke

| Tried | Happened | Now |
|---|---|---|
| Rename a hub of a site that is down | It became a second dead keeper, and the home was locked out. Only a second change waited for absent hubs, and an admin with no network could queue any number. | Each is refused while two hubs are absent. |
| Two keepers accept an old home's eviction and are lost. The root key, which has not heard, removes or replaces one. | A passed-over hub became a keeper, or gave the new one a part. The evicted home unlocked. | The piece is marked spare on the disk, and is doubted if its hub becomes a keeper. |
| An old home deposits while its site is cut off. The other two keepers accept its eviction, and one is emptied. | It unlocked, since those keepers were not known to have had pieces. | A spare needs two keepers that have pieces, or have forgotten nothing since the deposit. That replaces the first rule above. |
| An old home leaves the policy or uses a release, and its site is lost | The other keepers had not been told, and called it sealed. | That is passed on too. |
| An admin of 0.2.1 evicts with only one site in reach | `evict` said `pending`, but listings said `accepted` and `sealed`, while the home unlocked elsewhere. | Passed-over hubs leave that circle out for such an admin. Refusing old admins altogether is simpler, but stops their evictions. |

The common mistake was to judge a piece by today's list, and by what keepers were last seen to have. Neither says whether an eviction has been accepted without it.

These held, on six real hubs: two sites, a rename and a reshuffle in 13 commands, while devices of both releases unlocked and deposited. A site then lost its disks, and all 40 parcels were collected.
A hub of 0.2.1 that slept through the naming stays `refilling` until it is upgraded, and locked nobody out.

## What is left

- With two sites, one has two keepers. No placement of three can help that.
- A home of 0.2.1 is locked out for as long as a site is lost, if a surviving keeper is not among its first nine hubs. For 15 hubs in three sites that is 0.4% of circles (calculated), against 24% before. It also gives up if five silent hubs come first.
- The seal of a home that sleeps through two moves reads `unknown` until it runs, as after adding two hubs.
