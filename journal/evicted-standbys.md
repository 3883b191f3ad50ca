# What outlasts a standby

## The problem

Inventories are sealed to a standby, and four things evict one: `phrase`, `standby on` or `off`, a rescue that finds a thief, and an admin. The hubs kept the wraps for 30 days "so that a mistake can be undone", and "Rewrapped" was weakened for that. But they erased the share's pieces at once, no command used the ticket, and a circle with no member and no standby can sign nothing. Four scripts lost files this way, one with no thief and no fault.

There are two separate wants: **a key** to the old inventories, and **a way in** when the only standby has gone.

## A key

| Option | Result |
|---|---|
| Erase the wraps, and restore the promise | Not built. It makes every one of those losses certain. |
| Evict the old standby only once a new inventory is complete | Not built. A stolen phrase must end at once, and a paused or metered device may never complete one. It does nothing for work that a rescue passed over. |
| Box the old standby's KEM key for the new one | Not built. Only a rescue has that key. `phrase` on a running device has no share, and must not be given one. |
| **Keepers keep the pieces for 30 days, and the new ticket boxes the replaced owner key** | Chosen. One mechanism passes both scripts on rescues, and the one on a paused laptop. |

A replaced owner key signs nothing, so boxing it gives away only the old inventories, and only to whoever already has the new standby. The pieces leave with the serving standby's, after the same proof and approval. The chain is walked from the newest standby back, so any number of changes is covered.

A wrong guess: that the depot would have to list inventories in a circle with no serving standby, since a rescue evicts a thief's. Making a new standby straight after that eviction was simpler, and is needed anyway, or the rescue could not be run again.

## A way in

| Option | Result |
|---|---|
| `standby off` refuses, or waits 30 days | Not built. A thief's altered program signs the eviction anyway, and an owner's choice must take effect. |
| A join on the heads from before the eviction | It is void, by the rule that makes evictions safe. |
| Fetch the inventories without joining, and found a new circle | Not built. It needs a second way through both gates of the depot, and a new enrolment. |
| The helpdesk countersigns the machine's join | Not built. An approval would become a second round trip with a draft, for every rescue. |
| **An admin revives the standby, in a circle with no member** | Chosen. The rescue after it is the ordinary one. |

A revival is a standby's join with an admin's signature alone. As a join, everything that reads logs already understands it. It is a new shape of record, which 0.4.0 refuses. That is bearable only because the circle has no member left to be cut off. [Earlier admins and keepers were overlooked](bugs/an-earlier-release-acts-on-part-of-a-revived-circle.md).

`restore-shares` is run as routine, so it must not let a thief's own standby back: he may have kept its keys. It takes the oldest of the present phrase. An admin's eviction with no device left, which warns and needs `--forgo`, is final.
One that may have gone as a suspect was at first final too, and [that let one helpdesk key destroy the files](bugs/a-helpdesk-ends-a-rescue-by-the-order-of-evictions.md). It now waits for `--revive USER`, as does [one for which a machine has been approved](bugs/a-revival-makes-an-old-approval-good-again.md).

## What is left

- A thief who replaces the phrase of someone with one device cannot be told from an owner who has replaced a stolen one. Undoing that would let an old phrase in, which is promised not to happen. It would need an explicit order with a time, under the root key.
- A thief's own standby can be revived if the circle has no older one, and he or the helpdesk evicted it as the last key. With an altered program he could then join a circle that has no member, and read what was kept for that standby.
- An evicted standby's pieces are not mended or moved. Two lost keepers end the key to its inventories, unless it is revived and the root key remakes them.

## Costs

The hubs hold one more piece for each replaced standby, for 30 days. In that time its phrase and two keepers' disks open the old inventories, as its phrase and the root key already did. A rescue reads one more listing for each earlier standby. A machine with 0.4.0 cannot be rescued by a standby that a later release made along with a new phrase.
