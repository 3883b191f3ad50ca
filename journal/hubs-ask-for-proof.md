# Hubs ask for proof

Fourteen bugs of the hubs had one cause: something that was once true, or merely not contradicted, was taken as known. Four of them had been filed as impossible to fix.
Each of those arguments was right about the facts that the hubs then had. The way out was always to get one more fact, or to stop asking the question.

## A hub's word is a lease

**Problem.** A hub that was cut off from the other hubs went on beating to its devices. They missed an `accepted` eviction for as long as the cut lasted.

| Option | Result |
|---|---|
| A hub that hears no other keeper drops its devices | Not built. With two keepers down, nobody would have a hub. |
| The lease holds while one other keeper is heard, and devices move when it lapses | The first plan. It fails when A and B hear each other and only C has the eviction. When all three are apart, no move helps. |
| Devices poll the unheard keepers | Not built. At 1.3 ms a handshake, 16,000 devices that ask every 3 s cost a cut-off hub seven cores. Datagrams are cheap, but do not pass a web proxy. |
| **The hub names each keeper that it does not hear, and devices hold a connection to those** | Chosen. They move as well once two are unheard, so that admins see them online. |

A watching device carries records both ways, so it also mends the cut for the older devices of its circle. Those know no lease, but they try the other hubs after 3.3 s without a beat.
So a lapsed hub sends them three beats together every 6 s. That is short of the 7.5 s at which they would hang up with nowhere to go.

Hubs used to speak every 4 s, which left a 5 s lease only one second of slack. They now ping each second, and the lease is 4 s.

| Device | From a one-way cut to the eviction being seen, one run each on real processes |
|---|---|
| This release | 3.7 s |
| 0.2.1 | 6.3 s |
| 0.1.1 | 6.4 s |

A test tries all eight ways to cut three keepers' links, with the eviction at each keeper.

**Costs.** While a keeper is down, each device of its circles dials it about every 3 s. An old device whose circle has two keepers down changes hubs every few seconds, if there are others. Neither was measured at scale.

A device of 0.1.0 takes no beats. It tries another hub only with no connection, once its first has taken 2.5 s to answer. So a lapsed hub hangs up on it within 6 s, and answers it after 3.5 s.
A refusal would have left it with no hub while two keepers are down. It then reconnects every few seconds.

**A limit.** An old device with no new one in its circle misses a `pending` eviction that only a cut-off keeper has. It cannot be told which keeper to ask, and settles on the first that answers. A second reading agreed.

An admin's command had the same fault in small: it chose one hub to fetch from, and failed with it. A hub that fails at any step now counts as one that never answered.
A hub that was stopping also called that a denial, so `evict` exited 1 for a record that the ledger went on to deliver.

## Offboarding is a standing order

**Problem.** `offboard` guessed from the ages of the hubs' disks whether it had seen every circle. It raised false alarms after a first start, and its second run exited 0 with a circle left.

An eviction needs the circle's heads, which the admin lacks. The earlier entry rejected an order that devices obey, since old members would disagree on who is in.
It missed that a device can obey by signing an ordinary `leave`, on which every release agrees. Letting hubs sign evictions was rejected: a stolen hub could then evict anyone.

So the hub shows the order, and keeps the circle's pieces back. The next admin command evicts the devices, which covers old ones and a thief's.

A refusal can be undone, and a leave cannot. So an order closes only a circle whose enrolment it names, or which was founded before it. A hub that lacks the notice of a later enrolment merely bars that circle.

**Left.** The census of disks stays, though `offboard` no longer uses it. `enrolments end` must list the circles to *keep*, and a founder can forge a date. Evicting by name must know whether a namesake may be missing.

## A restored share needs the phrase

After the hubs lose everything, an owner's evicted laptop and a member look alike to hubs and admins. They differ in who knows the phrase. So a piece that the root key remakes for a lost share leaves only against the owner's signature.

Homes that last ran 0.2.1 were at first exempt, for fear of locking out every laptop in a drawer. But consent needs nothing from the ticket, so such a home can give it as soon as its program is upgraded. The hub's refusal tells an old program so.

**Cost.** After such a loss, a server that was off needs someone to type the phrase, and to upgrade it if it is old.

## Commitments to pieces

| Option | Result |
|---|---|
| Feldman's commitments, which cover any hub | They put the share's discrete logarithm on the laptop's disk. The escrow beside them is post-quantum. |
| Pedersen's | They hide it, but double each piece, which older hubs cannot store. |
| **A hash of each keeper's piece** | Chosen. A running device signs again when its keepers change. |

A piece that no hash covers is still made, and marked. The device and `restore-shares` then replace it.

## A lock counts only if every run has ended

An image of a disk can sign a lock while the laptop runs on. The plan was `unknown` after any *spell* that never ended. But `init`, `join`, `export` and each failed unlock begin a spell that nothing ends, so no device would ever have got a `no`.
A running device now names its **run** to the keepers. It writes that name to disk only as it ends, and repeats it until each hub that was told has heard. So a shutdown with no network, a keeper that is down, and a change of hubs cost nothing.

**Cost.** A crash of the machine, or a flat battery, gives `unknown` until the device joins again. The answer names that run and the last lock, so that an admin can judge.

| To end a run that never ended | Result |
|---|---|
| A later renewal of the share | Unsound. An image can renew, and the real laptop keeps its old keys in memory. |
| **The next start holds the same lock file in the same boot** | Chosen, for kills. The run's name is a hash of a seed on the disk with the boot and that inode, so an image derives a name that ends nothing. |
| The same with a network card's address, for power cuts | Not built. It needs real machines to try, and a virtual one's clone may have it too. |

An image from before an allowance also renewed its keys on the keepers' word, and called the laptop sealed. Never renewing on their word would leave a laptop unsealed for good once a backup of it took an allowance.
So a home notes on its disk that it asks, and tells the keepers so. Only such a home renews for that allowance. An image that was taken with the allowance on it is the laptop, byte for byte, and stays in the threat model.

## Dates

A hub dated each message when it read it. The session allowed for a pause, but a device's last report and a deposit did not. One watch for pauses now dates them all.

Contacts merge by maximum, so a wrong clock stayed for a year. A date that is five minutes ahead now counts as none. Rewriting such dates in a hub's accounts as it reads them was rejected: a hub whose clock is *behind* would move true unlocks into the past.
A clock that was only hours ahead was believed again at a restart after those hours, since its entry was still in the hub's log. A hub now rewrites its log when it finds such a date: at a start, in a merge, or when its clock steps back.
A hub that stays off from the wrong time until it has passed sees nothing that a right clock would not have written.

## A share is reserved before its device is a member

**Problem.** The deposit carried the log, so it made the member. A network that failed after one keeper had it, or a kill before the keys were written, left a member that never ran.

| Option | Result |
|---|---|
| Sign a leave after the failure, or at the next try | Not built. The network is down just then, and there may be no next try in that home. |
| Write the keys first | Not built. A home that brings files would have them under a share that nobody holds. |
| **Keepers take the pieces while the device is in no log** | Chosen. After that, nothing is needed from the hubs: the first unlock's plea brings the log. |

A stranger must not fill a hub's disk, so a founder shows its first record and a newcomer its sponsor's pass. Each user has a rate, and an unclaimed piece goes after 90 days.
The cost is one more round to the keepers.

At first the old order stayed for `--keep-key`, an older sponsor and older hubs.

- **A kept key** is in the log as removed, so its piece would be erased at once, and its account is evidence about a lost laptop. Its reservation is kept beside the entry, and takes effect when a later log has the device as a member.
- **An older sponsor** gives no pass. The pass only protected the hub's disk, since no piece leaves before a log has its device. A small allowance does that too: 16, and one a day, so about 106 files for each user at most.
  It is apart from the other, so that a thief who knows the circle's id cannot use up the turns of guests with a pass. Past it, the old order applies.
- **Older hubs** take a piece only from a member, so the log must reach them first, and the network can fail between the first keeper and the second. The first two options above fail here as they did before.
  Sending the log last is refused by those hubs. Refusing to enter would stop every `init` and `join` that works today. Upgrading the hubs ends it.

**Second reading: a design can fix that, so it stayed open.** Writing the keys first fails only if nobody holds the share, and the home can hold it, as it does after `admin release`.
Where the keepers cannot reserve, write a whole home with its share on the disk and its seal broken, and let the running device renew. A failed network then leaves a member that runs, and that admins see as unsealed.
The cost is that an eviction seals nothing until the renewal, as with any home from before the policy.

**What was built** is that design without a share on the disk. An allowance ends, and a home whose allowance ended before any keeper had the share could never be opened.
So the home is first written as one from before the policy, with no disk key. The command then deposits, and swaps in the guarded keys with one write. Nothing is stored in between, so a run that succeeds ends as it did before.
One that is cut short or killed leaves a state that the running device already knows how to mend, and the command says so. The first deposit claims no seal, since the keepers may have it while the home is unguarded. That costs one more round.

A kept key whose guarded home was never released is refused before it signs, since its old account would go on saying "sealed". Otherwise whoever can cut the network at that moment gets an unguarded home,
which admins see as unsealed. They need an enrolment or a running member for it, and either gives them the files already.

**A second reading of that.** `admin devices` is truthful: the seal is claimed only after the guarded keys are written, so a failure can only make it say too little. The test of sign-on, which always takes this path, now asks it before the first start.
The threat model was not. It said that nothing is at risk on a device that joined under the policy, which is false of what one stores before a late deposit.
And even a run that succeeds does not end quite as before: the membership log's keys have been on the disk under the unlock secret alone. It now says both.

The old order is also reached with present hubs. An evicted device knows the circle's id, so it can use up the 16 turns, after which an older sponsor's guest cannot reserve. That guest still joins.

Reserving without a pass gives no more than that. A piece leaves only for a live member or after `admin release`, a removed device's reservation replaces nothing, and a member's key cannot reserve.
On three real hubs, a copy of an evicted home stayed shut before and after its owner's `join --keep-key`, and a second eviction shut both. `TestAReservationWithNoPassOpensNothing` has the evicted and the offboarded device.

**The old order has since been [removed](bugs/entering-writes-keys-without-their-share.md).** It traded a leak, which nothing can undo, for a refusal that an upgrade or a second try ends.

## What a second reading found

- A keeper that restarted beside two frozen ones refused devices for up to 30 s, without a word of an eviction that it had. It now exchanges logs first, as a full hub does.
- An order goes by a circle's date. With a slow clock, and hubs restored from between two enrolments, someone who was back would have had their new devices leave. That was read from the code. Their enrolment now gives the earliest date.
- After a package's upgrade the old device runs on, and the new `evict`, `invite`, `phrase` and `rm -f` failed on calls that it lacks.

What held: 28 random sets of dead, frozen and one-way faults on real processes, with 3 and 5 hubs and three circles each, where the slowest eviction took 6.9 s; 400 more sets in memory;
17 admin commands beside a frozen hub, in 11 s at most; and enrolling again, then restoring every hub from before that, where `refill`, `restore-shares` and the phrase brought both devices back.
