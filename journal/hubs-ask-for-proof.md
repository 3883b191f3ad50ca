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

**Left.** A device of 0.1.0 gets no beats, and stays. Any old device with no new one in its circle still misses a `pending` eviction that only a cut-off keeper has.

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

The ticket says whether a home can give that, and not the caller's version, since a thief could run an old program. Homes that last ran 0.2.1 are therefore as exposed as before. Refusing them would lock out every laptop in a drawer.

**Cost.** After such a loss, a server that was off needs someone to type the phrase.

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

**Cost.** One crash or flat battery gives `unknown` until the device joins again. The answer names that run and the last lock, so that an admin can judge.

**Left.** An image can still renew its keys and call itself sealed, while the laptop has an allowance. That is read from the code.

## Dates

A hub dated each message when it read it. The session allowed for a pause, but a device's last report and a deposit did not. One watch for pauses now dates them all.

Contacts merge by maximum, so a wrong clock stayed for a year. A date that is five minutes ahead now counts as none. Rewriting such dates in a hub's accounts as it reads them was rejected: a hub whose clock is *behind* would move true unlocks into the past.
A clock that was only hours ahead is believed again once those hours have passed, if its entry is still in the hub's log at a restart.
