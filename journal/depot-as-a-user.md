# The depot, tried from a device

A second reader followed the manual on real processes and mounts, with two or three devices that were never on together. Each was killed as soon as `status` said safe, and the next was compared with it.

These held: git, SQLite and vim over five turns, each kind of rename and deletion, conflicts, late ignore rules, 40 MB over four wakings, caches, a newcomer, a full quota, `lock`,
`recover` with each flag after a thief's overwrites and after a return with either key, moving and dropping a personal hub, a stranger's circle, and a stolen laptop's `adopt`. `status` never said safe wrongly.
After 1,000 saves, a start showed every name and the newest file in 0.75, 1.1 and 1.5 s, at a load of 180.

## What did not

| Found | Now |
|---|---|
| The desktop left the circle after the lost laptop had been replaced. It had the last slip, so the laptop's work went without a word. | `leave` refuses until that work is recovered or discarded. `evict` warns, since nothing may delay it. |
| `init --new-circle` left behind what waited in the depot. | It warns and asks. It cannot collect, since the device is stopped. |
| A restored home had one file of four. `sync` said "Collected from the depot", though it could admit none of it. | `sync` and `status` count what is known and not here. |
| A device that had been offline before a sleep asked no depot on waking, or waited for its old dial: 1.07 s on the fake clock. | Waking starts afresh: 0.22 s. |
| The 5 s of waiting for a hub ran from a connection made before the sleep. A device deposited with a cut-off keeper 0.2 s after its network came back. | They run from reaching a depot after the hold. |
| In one lab run, a device read a new version, slept before its chunks were counted, and then served the earlier one. | Nothing stands in for a version that has been read, until a read of it fails. |
| A device whose store alone was emptied or put back collects every file, but lists none until it meets a member. `status` said that they need not meet. | Only the words are mended. Notes would have to carry the members' answers. |

## Verdicts

| Decision | Verdict |
|---|---|
| A start waits 0.9 s for a listed member, once it has collected | Agreed. If that member could not deposit, an early read is old and an edit gives a conflict copy, as with any member that is off. |
| A held device talks to the depot after 5 s | Agreed, with the fix above. |
| A restored home stays usable | Agreed, now that it says what it lacks. Its edit of an old file gave a conflict copy, and it had everything after one waking of the other device. |
| `AgreesLater` | Agreed, by reading. It signs away only what is dead here. Its check of the cause passes over purged versions, so a lying proposer can have one dropped early, but only one that has been replaced. No test calls it directly. |
| Deposited files are `safe` | Agreed. It goes back to false if the device starts and no depot answers. |
| Three tests of sleep try again with a new file | Agreed. They retry only when the device says or shows that its time ran out, and a false claim fails at once. They would miss a stall that happens only sometimes. |
| Joining again does not collect | Agreed. A member is refused, and a removed device has no slips, so there is nothing to collect. The loss lay in founding a new circle. |

## Why `travellers.json` misses its goal

Its best assumes that bytes move at once. Its day lasts 35 s, so waits that are made for real days decide the result. The misses of three runs, in saves of 2,110:

| Cause | Saves |
|---|---|
| A region's hubs die and take two of a circle's three keepers. The device notices in 2 s and waits 5 s for a voucher, and by then is offline. Circle ids are random, so each run strikes other circles. | 25 to 35 |
| The plan leaves the author only a second or two online, or it sleeps unwarned just after the save | about 30 |
| An emptied or rolled-back store has the save, and refuses to list | 14 |
| The save has arrived, but not at the path where the lab looks, mostly after a rename on another device | about 13 |
| A keeper that was cut off serves before it has the others' parcels | 1 to 8 |

Two lost laptops take work in the best case. A third is evicted by a device in its first instant awake, and joins again. Its work was deposited, but the lab runs `recover` only for devices that stay out.
The fourth, in some runs, saves 0.2 s before its eviction.

The fixes above do not raise the share: 84.6 to 85.5% before, and 82.4 to 84.8% after, of a possible 89.6%. The longer wait for a voucher may cost a little. Staying with a keeper that is at work, when the device moves to a nearer hub, showed saves about a second sooner from the hotel.
A first try also dropped a dial at each hold. Holds can come every 2 s and a dead keeper is given up after 2.5 s, so the round kept starting again.
