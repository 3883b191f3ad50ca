# The depot at real sizes

The depot was built for small saves, a roomy quota and members that come back soon. With real sizes and the default quota, 74 to 93% of saves were at the next device,
where 94 to 100% could have been. A video larger than the quota never arrived, and a spare laptop in a drawer kept new files from the devices in use.

A design for this had four ranks, merged parcels, parts with one collector at a time, and unlisted uploads for files that are saved often. It had never run, so it was modelled first, in `test/model/room`.
This page has the rules as the model left them. The promises of the depot stay, apart from the narrower one on order in rule 7.
Where the build departs from them is told [below](#the-hub-as-built) for the hub, and in [parts, keys and stored labels](depot-parts.md) and [passing a slow save](order-and-slow-saves.md). [The proof](depot-days.md) has what the product then measured.

## The rules

**1. Rooms.** Each member has a room of its own, a 32nd of the quota, for headers and fresh small saves. Fifteen sixteenths are shared, and take the rest, and whatever does not fit its own room.
Nothing displaces a parcel in another room. A chunk counts once in a room. A short disk is a smaller quota.

**2. Worth.** A parcel's *holders* are its depositor, the members that it names as having all of it, and those that have signed for it, counted among today's members.
A parcel displaces only what is worth less: the least first, and among equals the newest.

| Worth | Parcel |
|---|---|
| Highest, and never dropped | One holder. Together these leave a sixteenth of the quota free in the shared room, for parts and copies. |
| Next | One holder, and marked as *yielding*: a part or a draft. The mark lapses when its depositor is removed. |
| The time of the last call by a member that waits for it | Two holders: a *copy*. In the shared room it expires after 30 days. |

A copy may be *kept* for a member that has asked, which is to say that its note has the header and lacks the content. While that member waits, the copy gives way to no other copy.
Depositors keep at most half of the shared room for one member.

**3. Sending.** A device asks what room there is at a parcel's worth, and sends only what fits. Headers and small saves go first, then files with one copy, the smallest first, then parts, then copies.

- A save lists only the chunks that no other member has reported. Its base, for a member that lacks that, is a copy like any other.
- A copy goes to the shared room only for a member that has called in the last 30 days. It goes unasked once: if the device has seen it in the depot before, it waits to be asked.

**4. Parts.** A file that does not fit now goes in parts, of at most a sixteenth of the quota. A part claims no content. Any member stores any part, and its note says which ranges it has.
A file that has begun so ends so, and is not called deposited.

**5. Drafts.** Once a file's uncollected versions take a sixteenth of the quota, further saves are deposited as yielding parcels, and are not called deposited.
The newest is sealed hourly, before a sleep and when someone waits for it. That is a second parcel with the same chunks.

**6. Withdrawal.** A depositor may withdraw a parcel that could give way anyway, and no other.

- It withdraws a draft or a part that has chunks of no current file.
- With 32 small parcels of its own that have the same two or more holders, it deposits their headers and current chunks in one batch, and then withdraws them. It does the same to a full batch once most of its chunks are outdated.

**7. Order.** A change does not follow a save that is a draft or has begun in parts, nor any undeposited large save while all of those together would not fit. Nor does it follow a change that follows one.
A deletion follows every unsynced change of its program.

**8. Newcomers.** A member gives a newcomer the key of each parcel that has one holder. The newcomer reads the signed label, gets what it lacks, and signs like any member.

## What is checked

1. Nothing that was called deposited is gone before two members have had it. Nothing but a yielding parcel of a member is dropped that fewer than two of today's members have had.
2. A small save is deposited, whatever else waits, until its author's own room is used up.
3. Devices that only take turns end with equal folders, whether an hour or a week lies between sittings.
4. With a member that never calls, the others have the same files after every step as without it.
5. With no new saves, the bytes sent come to an end, for months.
6. No reader is given a part of a file as the whole.
7. No deletion shows before an earlier save of its program has arrived or been synced.
8. A small save shows at every member's next sitting.
9. A file with one copy is kept out only by sealed files with one copy.

A schedule has up to 30 steps among two to five devices: sittings, lids shut with no warning, meetings, saves from a few bytes to three quotas, rewrites, edits and deletions.
Half also have restores, a join, calls from the spare, long gaps, an eviction, and a thief who floods, withdraws and signs for what it has never had. Checks 4, 7 and 8 apply until the first restore, join, theft or call from the spare,
and 4 and 8 until some member's own room is full. The tests play 300 schedules and 31 mutants in about 12 CPU seconds. A sweep of 100,000 passed, and so did 100,000 fresh ones.
An earlier sweep failed once, because a device did not look again after its own deposit had displaced a parcel with a restored member's stale receipt. Whatever leaves the depot may be due again at once.

## Rules of the design that failed

Each is now a mutant, apart from the last. Sizes are in quotas.

| The design | Its shortest failure | Now |
|---|---|---|
| Among copies, the member that called last comes first. | The laptop saves a file of 3, and is then on between the desktop and home. Each time it displaces what waits for the next device with something for the one that has just left. They never become level. | Kept copies |
| A member that has been away a week gets only names and small files. | The desktop saves three files of 0.48, and a week passes between sittings. The third device never gets them all. | 30 days |
| All copies expire, and are deposited again when there is room. | One file is saved, and the spare stays off. Its headers are sent again each month, for ever. | Only the shared room expires. |
| What has given way is deposited again when there is room. | Nothing wrong, but on light days the spare costs 1.34 times the bytes. It fills each gap, and the next save displaces that. | Unasked once: 1.05 |
| A file of over half the quota goes in parts. | Six files of 0.5 take six sittings where the quota forces three, since one fits at a time. | Whatever does not fit |
| A member tells a newcomer the labels. | The laptop saves and is stolen, and a new device joins. The thief says that the parcel is empty, the newcomer signs, and the thief has it dropped. | The key, so that it reads the signed label |
| A parcel ranks by its copies and its size. | Not run. Under one order for all, a large file with one copy displaces the small ones that a third device still lacks, and the headers with them. | Rooms that do not displace each other |

## Mechanisms that went

| | Why it is not needed |
|---|---|
| Rank 4, and its week | The spare's last call is the oldest, so what waits only for it is worth least from the first hour. |
| One collector for parts, and its turn of two days | A part that anyone has stored is a copy, and the author goes on with those that have one holder. |
| A merged parcel as a kind that the hub checks, and replaces others with at every keeper | What it replaces has two holders, and could have been dropped anyway. So an ordinary parcel and a withdrawal do. |
| Unlisted uploads that are offered again, and dropped by the age of the offer | A draft is an ordinary yielding parcel. It can also be collected, so a laptop that is snatched while open no longer takes an hour of saves with it, unless the room is short or its thief withdraws them. |
| Refusals that are remembered across restarts | A device that always asks has nothing to remember. |
| "Nobody states a rank" | A thief gets the highest by naming no holder, so this protected nothing. The depositor states what it knows, and a lie can lower only its own parcel. |
| Appending to a book without loading it | Not modelled. At the measured 29 µs a parcel, a book of under 150 parcels loads in about 4 ms. |

## Wrong guesses

These were the model's own first rules. All but the last are mutants too.

- **A kept copy was kept for whoever waited.** Once its asker had it, it stayed for the spare, and held half the room against the next asker. The mark now names the member.
- **A full batch was left alone.** It went on listing chunks that had since been replaced, and the book passed 1.1 MB at 16,000 saves.
- **The design's reserve for one part was dropped as needless,** and 24,000 schedules agreed. A schedule written against it did not. The laptop and the spare have a large file, and the laptop edits it until the edits fill the room.
  The desktop can store none without the base, which cannot get in.
- **Keys went to a newcomer only for sealed parcels.** Parts that only the spare could open then filled the room for good.

## Figures

Each has a spare that stays off. The days are 96 sittings with 1,413 saves, of which four in five are small. The others' sizes are even on a log scale, up to a quarter of the quota on light days and two quotas on heavy ones.
The best possible gives each sitting the whole quota, the smallest file first.

| | Goal | Light, by two | Light, by three | Heavy, by two | Heavy, by three |
|---|---|---|---|---|---|
| Saves at the next sitting, and the best possible | within 2 points | 100% of 100% | 100% of 100% | 97.0% of 97.2% | 97.0% of 97.2% |
| Small saves there | all | all | all | all | all |
| Bytes sent over new bytes | 1.2 | 1.05 | 1.03 | 1.16 | **2.46** |

| | Goal | Model |
|---|---|---|
| Three quotas in 1, 6 or 60 files | 4 sittings | 4, at 1.00 times the bytes |
| A third device that lacks three quotas | | 4 sittings. If the spare has been on and has asked too, six quotas take 10. |
| Two devices that each lack three quotas | | 8 sittings each, at **1.82** times the bytes |
| A deck of 0.015 quotas, saved 80 times in seven hours | | It takes 0.18 of the quota, against 0.89 with no drafts. |
| An edit of a large file that the spare lacks | the changed chunks | Those, against the whole file if a save lists its base |
| The book, after 20,000 saves in 30 days | 200 kB | 80 parcels at the end, and at most 136 kB after any collection, at 1.15 kB a parcel and 100 bytes a chunk |
| A start's download then | 100 kB | About 96 kB of labels, at 1.2 kB each, on top of 25 kB. So the goal needs the labels to be stored. |

**The goal for bytes is missed when three devices take turns and two sittings' saves exceed the quota.** What the next device has collected must then give way, and be sent again for the one after.
Four other rules were tried there, before the reserve for a part came back. None came near 1.2, so the rule that favours work with one copy stayed.

| Rule | Bytes | Cost |
|---|---|---|
| As above | 2.46 | |
| Parts displace no kept copy | 2.18 | A spare that has asked holds half the room against a video with one copy. |
| An asker gets only its kept half | 2.13 | A third device takes 6 sittings for three quotas. Two askers waste nothing. |
| Both | 1.87 | Both |
| Parts are worth what copies are | 1.98 | The first, and 0.2 points at the next sitting |

## Limits

- Members that are each away for over 30 days between calls get files with one copy, names and small files, and no other copies.
- A device that lacks the base of an edit cannot show what follows that edit, until the base comes or the edit has two copies. Check 8 excuses this.
- A thief's false "stored" can leave another's save on its author's disk alone, until that deposits it again. A thief can fill the shared room until `recover --discard`. In the model it leaves room for a part. At a real hub it need not, since it can deposit as 0.3.1 does.
- With more than two depositors, their own rooms can take the depot over its quota by a 32nd each.
- A newcomer's receipt is safe only because a join needs the owner's key. A thief with that could sign away the last work.
- The model has one keeper, one program on each device, one eviction, and sittings that are long enough to send everything. It has no caches, units, checkpoints, nonces or full disks, and collectors never free a chunk.
  It sends every copy by the part, and knows the room exactly as each header is written.

## How it fits the formats of 0.3.1

A parcel's head, its label and the depot's frames are all parsed strictly, and 0.3.1 refuses a label that it cannot read. So new facts go where it already looks away.

| Fact | Where | What 0.3.1 does |
|---|---|---|
| Marks: own room or shared, yields, held by a member, kept for a member | Each is a tiny chunk with fixed bytes, in the parcel's signed list. A hub knows them by their ids, and its book already stores the list. | A hub holds them like any chunk, and treats the parcel as having one copy. Members never see a list. |
| A withdrawal | The depositor's own `Discarded` receipt | A hub ignores it. |
| A member's last call | The time of its latest note, which keepers already pass on | Leaves fewer notes |
| Room at each worth, and an entry's marks | Tagged fields after a listing, in version 5 of the hubs' protocol | Is sent none |
| The ranges that a member has | Tagged fields in its note, after a fixed id in the list of checkpoints | Takes them for checkpoints that it does not know |
| Parts, and keys for a newcomer | New kinds of label, addressed only to members whose notes have such fields | Is sent none |
| A newcomer's receipt | An ordinary release, kept in a cell among the slips | A hub ignores the release. It takes the cell for a piece of a capsule that nobody uses. |

## The hub as built

The model adds up a room afresh at each question. A hub answers with each listing, and a small deposit must not cost a pass over the book. Worth also moves whenever a member calls, so it cannot be what is counted.
So each chunk has a *standing*: whether some parcel with one copy needs it, whether one that yields or is kept does, and which members wait for it. A room counts its bytes by standing, of which there are a handful, and worth is worked out from those.
The tests compare these counts with a pass over the book at every step and restart.

| A deposit of 4 kB and its receipt, with both ends' signature checks (`BenchmarkSmallDeposit`) | µs, in three runs on a busy machine | Allocations |
|---|---|---|
| An empty book | 242 to 255 | 199 |
| 20,000 parcels that wait for a spare | 195 to 272 | 199 |
| The same in a full room, so that each displaces another | 296 to 318 | 206 |

Displacing does take a pass. It frees a further 64th of the room if small copies can give that, so the pass is shared among many deposits. The counts cost about 60 bytes of memory for a chunk and 180 for a parcel.

| The model has no | The hub |
|---|---|
| Chunks that come before their parcel | They take the room and worth of the marks that were sent last on that lane. A mark for the shared room was added, since with no mark nothing would end an abandoned upload's. |
| Bases | A base is worth what builds on it, but stays in its own room, or a small edit of a video would fill its author's. So a copy in an own room can go when its base is displaced: the one exception to rule 1. |
| Devices that join again | A named holder counts only if it is a recipient, whose removal the book records. One that has been a recipient cannot be a guest, or its old receipt would count again. |
| Notes that have been collected | A member's latest is remembered after it has gone, since it is that member's last call. |
| Other keepers | Each ranks for itself, and does not fetch back what could give way. Two may each have given away the last room, so a keeper's parcel has five quarters of the quota. A withdrawal that one keeper has missed lapses if a removal leaves one copy. |
| Devices of 0.3.1 | Their parcels are in the shared room, with the limits that they had. They take all that lacks a receipt for room that they cannot have, so they are told of fewer bytes used. |
| Disks | The quota is at most what the disk could hold once its sparse packs are emptied. That takes some minutes, and a deposit that needs those bytes is refused meanwhile. |

**Wrong guesses.**

- *A newcomer's receipt needs a new record, so a hub cannot go back to 0.3.1.* A slip's cell has room for it. Release 0.3.1 loads such a book whole, and the receipt is erased with its device's slips by the code that was there.
- *A loose chunk belongs to the room of whoever last offered it.* The random test found the shared room 5% over its size. Sending to one's own room and then offering to the shared one would have filled it without end. A chunk now stays in the room that let it in.
- *A short disk is just a smaller quota.* A device went to another keeper when it was refused within the quota. Once it asked first it was never refused, and stayed with the full disk. The rooms now say when the disk is the limit.
  A device of 0.3.1 is still told the whole quota where there is another keeper.
- *The hub's tidying can wait for the disk to fill.* With the quota refusing first it never did, so an abandoned upload was freed only when the next needed its room, minutes too late. A circle that is near the disk's limit is now tidied ahead of need.

**A user's quota** is a new kind of notice, since 0.3.1 would take a size with a user's name for everyone's. An admin signs it, and not the root key, so that the console and the API can. It only ever raises a quota.
