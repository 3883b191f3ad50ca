# What a device sends to a depot that is short of room

[The rules](depot-at-size.md) came from a model in which a device knows the room exactly, every file is a list of pieces, and a sitting sends all that it can.
This page is about what the device had to add to follow rules 3, 5 and 6.

**The problem** was measured with real processes and a quota of 24 or 80 MB.

| | Release 0.3.1 | Now |
|---|---|---|
| 60 photos of three quotas, by turns, beside a spare | Stalls at about 36 | 4 turns |
| The same from two devices to a third | Arrive only by chance | 4 turns |
| An import that does not fit, on an idle laptop | The rest is uploaded again each minute | Nothing is sent |
| A save at 2 Mbit/s, after 5,000 parcels for a spare | Not deposited in two sittings of 10 s | Deposited in the first |

## What each rule gains by itself

These ran with real replicas and the hub's rules in memory, with that one rule on or off. A spare stays off in the first and last.

| Rule | Work | Without | With |
|---|---|---|---|
| A copy goes unasked once | 30 sittings by two, 122 MB in files of 0.1 to 4 MB, a quota of 17 MB | 1.20 times the new bytes | 1.03 |
| Drafts | A deck of 0.015 quotas, saved 80 times in seven hours | 0.94 of the quota, and the last saves are refused | 0.18. The model said 0.18. |
| Merging | 1,000 saves of 5 kB to 150 files | 1,000 parcels, 6.3 MB held, 7.0 MB sent | 6 parcels, 1.9 MB held, **7.8 MB** sent |

Merging costs an eighth more bytes with such small saves, since each header goes again with every batch that it is in. No chunk does.

## Decisions

**There is still no queue.** What is due is worked out from sets. What has not fitted is put aside until the depot lists more room, a note is heard or a load is given up. It has no timer.
A timer remains only for a depot that refuses what it had offered room for, as a hub of 0.3.1 does when its disk is full. The pause grows with the bytes that were wasted, at 100 kB a second and up to an hour.

**Sizes are sealed bytes,** from the store's table. A file's own size would keep out one that compresses, and let in one that padding takes over the limit.

**A file that seems too large is still asked about,** once in a session, unless it exceeds the whole quota. The depot may have its chunks already, from a draft or a copy under another name.

**Three covers, where there were two.** A parcel can be one that a member may collect, one that need not be sent again, and one that a deposit may rest on. A draft is the first two only.
So is a copy that this device has marked as held by another: it is as good as the report that it went by, and that report counts by itself. When the member denies the copy, the same chunks are sealed in a second parcel.

**A save takes at most half of what is left of its own room.** Otherwise sixty photos of 1 MB, which are too few to be an import, would leave none for a line of text.

**A base goes only if it was never in the depot.** The model sends a base's pieces like any copy. A device can only name whole versions, and a replaced one would bring chunks that nobody needs.
So a member that lacks a base which has come and gone asks for the edit whole, as it did before, and that takes the same one more turn. An edit that changes half of its file, or shares nothing, names no base that would have to follow it.

**A member's last call is the latest of three times:** its note at the hub, its last word here, and when it was last in reach. Members that are always on together used to leave no notes. With none of the three it counts as in use.

**Merging follows bases through the batch.** Forty edits of a log are forty differences, of which only the last is current. The merged parcel lists that one against the first base outside the batch, and keeps a replaced version while a parcel outside rests on it.
It first asks which chunks the depot lacks, and leaves the batch alone if they are many. It needs no checked receipt: every keeper judges each withdrawal for itself.

**A draft is known twice,** as its upload begins and as it ends. A file that is saved by renaming has no past until the rename, which comes while its chunks are on their way.

**A hub of 0.3.1 is sent no marks.** It would heed none, and list none. Its room is worked out from its listing, with half for copies.

## Wrong guesses

| Guess | What happened |
|---|---|
| At a hub of 0.3.1, small copies can go in the device's "own room". | There is none, and they kept a new save out. They share the copies' half. |
| A base that a member lacks is due. | After that member had lost its store, the base had one copy, and was sent beside the whole new version. Only a base that another member reports is due. |
| After a restart, every unsynced large save still needs room. | Until the listing comes, the deposited ones counted too, so any new large save seemed not to fit. The device stores which had been placed, with the room last heard of. |
| Whatever goes in a parcel of its own is large. | Under a quota of 3 kB, saves of 67 bytes were passed by later ones. |
| The hub's listing is enough to tell a draft. | [Not at a keeper of 0.3.1](bugs/draft-passes-for-sealed-at-an-old-keeper.md). The label says so too. |
| A draft is work that waits. | `status` showed "Sending 0%" for an hour, and the notice of work at risk would have come. |

## Left as it is

- An edit of a large file counts at its full size, for the order of changes, until a session has listed its chunks. With no depot in reach, later saves may pass a small edit of a file that exceeds the room.
- A file that has begun in parts ends so, even once the whole would fit, and is not called deposited meanwhile.
- A device merges only its own parcels, and only in its own room. A cache does not merge one whose content it has dropped.
- A large file that a hub of 0.3.1 has no disk for is sent to its end before that refuses it.
