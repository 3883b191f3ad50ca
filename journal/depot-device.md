# A device's side of the depot

The depot's rules were [modelled first](depot-model.md). This page is about how a device uses one, and [another](depot-reports.md) is about what it believes of members that it never meets.
Times marked *campus* are from whole devices and hubs on a fake clock, 44 ms apart, where work takes no time. The rest ran on a busy machine.

## A depot is not a peer

The first idea was to dress the depot as a peer, and let the uplink's scheduler and the flow do the rest. It was given up on paper: a peer's report is what counts copies,
ends a refill, answers a cache and decides a loss, and each of those would have needed an exception. So a depot shares only what must be the same:
reading an envelope for the gate out, the intake of the gate in, and the fetcher.

Nor is there a queue. What is due is worked out from sets: what is here, less what a sleeping member has, less what the depot lists for it.
A lost parcel, a newcomer, a restored disk and an evicted depositor then need no code of their own, and a kill loses nothing.

With members in reach, the author deposits nothing, and the other member with the lowest id does. With three awake and one asleep, a 4 MiB save costs both the author and the depot under 1.1 times its size.

## One fsync

A label vouches for its depositor's copy, so the collector is the second copy at once. That must not be said before the local fsync: a power cut would leave a firm version with one copy.

| Campus, with 30 ms for an fsync | 4 kB | 900 kB |
|---|---|---|
| Chunks leave during the fsync, and the parcel after it | 104 ms | 134 ms |
| The parcel leaves too, marked early, and the author's signed receipt follows | 104 ms | 104 ms |
| And a chunk no longer starts a commit at the hub | 74 ms | 74 ms |

The second step seemed to gain nothing for a small save, since the hub's two commits had been hidden behind the device's one. A note in place of the receipt would have doubled the deposits of every hub.

## Waking

After 1,000 saves elsewhere, a device reads the newest 264 ms after its start (campus). Two waits stood in the way, and both were made for members.

| Wait | Now |
|---|---|
| 1.5 s to be dialled, and 0.9 s for a hub's introductions | Over once the device has collected, and the hub lists nobody |
| 10 s for a member that a hub lists. One that has shut its lid stays listed, and a start took 10.4 s. | 0.9 s, and the start takes 1.3 s |

New files that wait for a peer's ignore rules are let out on the same ground. Without that, no new file would ever have been deposited.

Collecting 40,000 small files took 30 s, against 1.5 s to deposit them. A peer answers in frames of many chunks and a depot one by one, and the fetcher looks over all its fetches at each answer.
Told once for every 128, it takes 2.8 s.

## What the lab found

| Guess | What happened | Now |
|---|---|---|
| A link says when its peer is silent. | Only QUIC does. A relayed peer that fell asleep counted as in reach for 20 s, and the lid closed first. | Peers that owe an answer count as away after 1.5 s with no frame and no bytes taken, or 0.4 s before a sleep. |
| A depot can share the members' leave to talk. | A held device's five seconds began only when it met a member. With its site cut off it stayed held until the cut healed, and deposits took up to 14 s. | They also run from reaching a depot, for that depot alone: 5.1 s. |
| A keeper that is slow to answer should be left after 2.5 s. | It could be the only one in reach. | It is left only for one that can be dialled. |
| A start may wait for the depot. | The first save after a start took 13 round trips more than its floor, and 45 with a keeper frozen. | Nothing waits for a dial while a member is in reach. |

On `two-shores.json` at a quarter of its size, 63.1% of saves were at the next device within 10 s in the first run. With these changes, and a fault mended in how an emptied hub refills, 97.7% were, of a possible 98.5%.
Nearly all of that gain was the hub's. The second row took the p99 of a deposit from 9.4 s to 3.3 s, and what is left of it is hubs that are killed or cut off. Each figure is from one run.

## Checkpoints

Two devices that never meet never have the same frontier at the same time, which the usual second signature needs. One signature would not do: a third device would write again all that the checkpoint removes.
So a member also signs a proposal that is behind it, if all that it removes is dead because of headers that it covers. Over twelve alternating days of six saves, each device kept 13 of 73 headers.

A device out of a drawer then stalled all the same. A checkpoint is installed once a member has sent all that it can, and no member was there to say so. The depot's listing now takes the place of that word.

## Left as it is

- A first fill that is cut short is finished only by a member.
- An edit rests on chunks that the collector was known to have. If it has freed them meanwhile, it asks for the whole file, which takes one more waking of each device.
- A large file's chunks go to a peer while it is being written, but to a depot only once it is saved.
- A keeper that freezes in the middle of a session costs about 4 s.

## What a save between two awake devices pays

Three alternating runs on a quiet machine, of 4 KiB to synced on loopback, 300 ms apart. Release 0.2.1 took 2.73 to 2.81 ms at the median, and 013de50e took 2.94 to 3.05. At p99 it was 6.1 to 6.5 ms against 4.9 to 6.4.
That 7% is of all format 4, and the pair has no hub. The same with a depot and a sleeping third member has not been timed against the release.
