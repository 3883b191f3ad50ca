# Parts, keys and stored labels

[The model](depot-at-size.md) gave the rules. This page has what building three of them decided.

## A file that is larger than the depot

It never reached a device that is not on at the same time. It now crosses in parts of a sixteenth of the quota. With a quota of 4 MiB and a spare that stays off,
a file of three quotas takes four sittings of each device and under 1.1 times its bytes, also if it is edited halfway (`depot_parts_test.go`).

| Question | Options | Chosen, and why |
|---|---|---|
| What does the collector remember? | A stored list of the parts that it has taken, with roots that keep their chunks. Or nothing. | Nothing. It walks the version's lists, and reports the ranges whose chunks it finds. A restore, a lost chunk, a collection and chunks shared with an earlier version then need no rule, and the chunks are kept as those of any unfinished fetch are. The walk skips lists that are known to be whole, so each survey after the first costs one part. |
| Does a part name its chunks? | The collector has the envelope, so it could walk the range itself. | It names them, at 32 bytes for 60 KiB. A part leaves out what the member it was made for has. Another member could not complete the range, would never sign, and the part would keep the next ones out. With the ids anyone can store all of it. |
| Whose holdings are left out? | Any member's, as for a save. Or the last caller's. | The last caller's. With any member's, a base that only the spare has is left out for ever, and the desktop is sent the same empty lists each time. |
| A file is saved again while its parts wait. | List the same chunks again for the new version, and then withdraw the old parts. Or keep those that the new version mostly needs. | Keep them. The first needs room that the depot does not offer until it has been asked about each chunk. |
| Who takes parts? | Those whose note says so. | That, or a hello. Two devices that have only been on together have left no note, and the first sitting would have sent nothing. |
| A disk that is too small | Take parts until it is full. | The rest of the file must fit. The note goes on naming the version, so that the next run finds that out before it says that it takes parts. |
| A removed device's parts | Take them like a member's. | They are left work. `recover` offers the file as if it were whole, and the ordinary fetch either finds every chunk or names the file. `--discard` drops them. |

A file that has begun in parts ends so only once some of it has crossed, and only if it is larger than a part. It is also sealed whole after all, and called deposited, if the quota grows by half and it then fits.
At first it was not, and a user who had been given more room was still told that there was none.
A hub of 0.3.1 is sent no parts: it would take each for the only copy, and could neither drop nor withdraw it.

## Keys for a newcomer

The plan had the giver send each signed head with its key. A hub now answers a guest's `Get`, so a label of ids and keys is enough, at 64 bytes a parcel.
The giver stores no key. It reads those heads again when one is due.

**Wrong guess:** that a guest needs only the *history* in a removed device's parcels, since members deposit the current files for it. But those parcels fill the room, as files with one copy,
until the guest has signed, and it could not sign without the files. It now also fetches from them whatever a member has reported.

## What a start downloads

A head with its slip is about 1.2 kB, and an entry about 400 bytes. Every start read both again for each parcel that waited for a spare.

| | Per parcel | |
|---|---|---|
| Store entries, labels and the cursor (4c190093) | Nothing | A sweep found a keeper that once called two parcels gone. The device kept that word across restarts, and never collected a deposited save. Any slip in a hub's changes would have done the same, for good. |
| Store only labels | The entry | A label cannot be out of date, and each start still ends such an error. Merging keeps a book to about 80 parcels, which is 32 kB. The code is half as long. |

The second stayed. `TestAStartEndsADepotsFalseWord` fails on the first.

## A new device, by turns

Its note now names what it has pinned or failed to read, in a field of its own. The older set of contents that are asked for also means "whole, with no base", which would have sent each edit of a pinned file whole.

**Tried and dropped:** depositing the headers for a newcomer that has yet to call, at the sponsor's next sleep. It then had every name at its first sitting, and still refused to list them.
A store is filled only by an answer to its own question, since no note can show that it is newer than a restore. So the order is the newcomer, a member, and the newcomer again, with or without that.
