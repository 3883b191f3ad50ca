# Hubs without consensus

## The problem

An eviction has to reach devices when it matters most, which includes the hours when a site is cut off or most hubs are down.
It must also survive any one hub's disk. A Raft group would give the second and forbid the first. It would also order records
that need no order: a circle's membership is a function of the set of its records.

So everything that a hub keeps was given a merge that is a union or a maximum (`internal/hub/dossier`, with a property test
over orders and repeats). That one choice paid four times. The same update is the message between hubs, the entry on disk, the
answer to an admin and, replayed twice, harmless, so the store needs no transactions and a snapshot needs no pause.

## Spreading updates

This section and the last two describe release 0.1.0. [Keepers](keepers.md) have since replaced them.

Only the third of these was built. The first two were ruled out on paper.

| Option | Why not, or what it cost |
|---|---|
| A numbered stream from each hub, with cursors | A cursor means nothing after a disk is emptied or restored, which is the case to handle. It would have needed a full comparison as well. |
| Flooding: every hub forwards what is new | 240 messages an update among 16 hubs, where 15 do. |
| Push once, and compare digests every second | An idle pair exchanges under 100 bytes a second. A cut between two hubs costs up to a second more, through a third. |

The comparison has two levels: one root digest, then 1,024 buckets of about 40 circles. Refilling an empty hub is the same code
with every bucket different, so the rare path runs every second and cannot rot.

The first version let each peer fill buckets in a random order and hoped that they would seldom meet. With 8 of 16 hubs emptied
and 1,500 circles, one hub pulled 1,996. Leaving a bucket that another peer is filling until last made it 1,617 (9bde8d6).

A hub verifies every record, even from another hub. That is nearly all of a refill: 64 CPU seconds, and 16.6 s on four cores, for
40,000 logs, against 2.0 s to load the same logs unverified from its own disk. Trusting peers would be about eight times faster, but
one bad hub could then plant a record that devices refuse, in every hub. The goal of 60 s was met without it.

## Who counts the two copies

The obvious design has one hub take the eviction, copy it, and report "accepted". Instead the admin sends it to every hub and counts
the answers itself. No hub can claim a copy that does not exist, hubs need no acknowledgements between them, and the fetch from all
hubs that comes first is what makes the heads fresh. The price is that an admin who reaches one hub sees `pending`, even if that hub has
passed the record on.

Devices are told before any disk has the record. A signed eviction is true whether or not the hub survives, and a test with a stuck disk
shows members hearing while the admin still waits.

Confirmations are one signature for each eviction and member, not one for a member's latest heads. The second is smaller, but its audit
trail would be rewritten by every later join, and checking it would need ancestry.

## When a restarted hub may speak

A hub that answers from an empty store tells a stale laptop that nothing has happened, and that laptop then syncs with the thief. A hub
that waits for the others never starts when all restart, or when it is the last. The rule between them:

- It listens before it loads, and serves other hubs before it is ready. Hubs that start together therefore finish together.
- It waits for each hub that it can reach, through two rounds. Pushes that overtake their parents in the first are caught by the second.
- It gives hubs that refuse connections 2 s, and those that accept and then fail 30 s, unless a ready hub has filled it.

The last clause was missing at first: [busy-hub-taken-for-down](bugs/busy-hub-taken-for-down.md). What remains is a hub that has lost its
disk and is cut off from every other: after 3 s it answers devices with what they and the admins bring it.

## At ten times the fleet

Connections divide among hubs, and logs do not. 400,000 circles would take about 7.5 GiB on every hub and three minutes to refill on four
cores, and fifty hubs would each hear every connect and disconnect. The way out is to give each hub only the buckets for which it ranks
among the first three. Before that, a new admin process verifies every circle that has an eviction in order to list them, at about 0.2 s a
thousand on many cores, and would need a cache on disk.
