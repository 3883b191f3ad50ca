# The standby: getting back in with no other device on

A laptop is stolen on a trip, and the desktop is off at home. The helpdesk can evict the laptop, but a join needs a running member, so the new laptop has nothing until its owner is home.
Someone with one device loses everything. A design for this had been read twice and had never run, so it was modelled first, in `test/model/standby`.
This page has the rules as the model and a further reading against the product left them, and what each replaced.
What building them showed is in [the log and the device](rescue-device.md) and [the keepers](rescue-keepers.md).

## Getting back in

1. **A standby is a key in the circle's log that runs nowhere.** Its join is ordinary, with the time negated. It gets slips for inventories, and no wraps. It is no peer, copy or author.
   A key is one only if all its joins are negated, and it counts only while the owner key of its join is live.
   Its keys come from the owner phrase and a random share, of which each of three keepers has a piece. Any two give the share. Neither the share nor the keys reach a disk.
2. **A keeper gives its piece only after it has exchanged logs with another keeper,** and only if all of this holds in both:
   - The helpdesk has approved this machine's key, within the last day. Neither sign-on nor being a member is an approval.
   - That key has not been removed.
   - The owner key has signed *this* request, on this connection.
   - The standby and the owner key of its join are live, and the user is not suspended.
3. **The standby admits the machine, and stays.** The machine lists the devices, those that have left too, and evicts the ones that the user calls lost.
   Any eviction for a loss also takes each key that the lost device has admitted since, directly or not, be it a standby. Such a key shows that the phrase is known, so a new one follows.
   A standby is dated by the keepers. A device has only the date in its join, which a thief chooses.
   A standby that was made since the loss admits the machine only if no other can.
4. **A circle with a live standby has not ended,** though it has no member.
5. **A new phrase evicts every standby,** and makes one. Offboarding evicts them all, and erases their inventories.
   After any other eviction the pieces go, but the ticket and the inventories stay for 30 days, so that the root key and the phrase can undo a mistake.

## Inventories

An inventory is one device's headers and firm marks, with some content, deposited for the standby and then kept up to date.

6. **Each device that lists the folder keeps its own.** One that has yet to be filled writes none. One that does not remember its last parcel, after a restore, takes its complete inventory first, and abandons an unfinished one.
7. **It begins afresh each week if anything has changed, and goes on adding to the old one until the new one is complete.** Complete speaks of names alone, so a full depot cannot put it off.
8. **It keeps whole files:** small ones first, then the newest, within half the quota. Where the current version does not fit, it goes on keeping the one that it has kept.
   An eighth of the quota is for small files. What only removed devices' inventories hold takes none of the quota.
9. **An inventory goes once a later one by the same member has been complete for seven days.** A removed device's replaces nothing.
   It goes after 30 days, and only if a member has completed one since the removal, seven days ago or more, and no member that has taken it is still fetching from it.
   No receipt, withdrawal or displacement ends an inventory, and nobody is given its parcels' keys.
10. **A rescue takes only inventories that were complete:** members' as they are, and each removed device's up to a time that the user gives *for that device*, by the keepers' clock. With none, the machine is a member that is still catching up.
11. **Their marks put versions into effect on that machine, and retire nothing.** Such a version is pending, and the mark goes no further than the machine's own inventory.
    Once every member has answered and the depot has no more, one that is whole there is firm. One that nobody holds gives way to what it hid, and the user is told its name.
    It holds back only its own unit, and the deletions that followed it. [Checkpoints](rescue-and-checkpoints.md) are doubted too.
12. **A unit that is not whole there refuses every change but its deletion,** and no chore of it is done.

## What is checked

| World | Invariant |
|---|---|
| Access | 1. No share leaves for someone without the phrase. |
| | 2. A thief gets the keys of no standby but his own, unless he has had the phrase together with an approval. |
| | 3. With the same exception he ends with no live key, though he has had the phrase and a device. A new phrase ends the exception. |
| | 4. No piece leaves once two keepers have the standby's eviction. |
| | 5. A rescue works with any one keeper down, also when the last member has left or been evicted. |
| | 6. A rescued machine stays a member, also beside a second rescue. |
| | 7. A suspended user gets no piece, and an offboarded one ends with no live key. |
| | 8. Nothing is deposited for a standby whose phrase has been replaced. |
| Inventories | 1. A rescue lists all that any device had said it would, or what has replaced that. |
| | 2. It opens all that they last kept. |
| | 3. It never gives a part of the past as the folder: its headers are those of whole additions. |
| | 4. With the true time, it has no change of the thief's. |
| | 5. A small file is kept, whatever else has been saved, once any thief is evicted. |
| | 6. A member has at most three inventories beside the one that it is writing. |
| | 7. All the user's devices end with one folder, even if the time was too late. |
| | 8. No file that a device has whole ends hidden behind a version that nobody has. |
| | 9. Each save on a device that survives opens in the end. |
| | 10. What a rescued machine has yet to fetch is still there when it next can. |
| | 11. No checkpoint from a rescue has another device hide a whole file behind one that it lacks. |

The first world runs on the product's own log, with its state for standbys. Its thief signs any record on any log that he has seen, offers it with each key that he has, and asks every keeper for every piece after each step.
A schedule there has up to 16 steps, and one of inventories up to 30. The tests play 300 of each and 35 mutants, in about 6 CPU seconds. Sweeps of 72,000 and of 2,000,000 passed.

## Rules of the design that failed

Each is now a mutant.

| The design | Its shortest failure | Now |
|---|---|---|
| The owner key signs the request once, and the approval names the machine's key. | The new laptop is stolen on its first day. The thief gets the share with its key alone, and needs only to find the phrase, at any later time. | Rule 2: the phrase signs each request |
| An approval lasts a day. | The new laptop is stolen and evicted, and the phrase is found that day. Its approval still gets the share. | Rule 2: not for a removed key |
| Each keeper checks its own log, since two must agree. | Pieces do not expire. A keeper that lags gives one now, and another that lags gives one later, though two have never agreed. The search found this. | Rule 2: it asks another first |
| `phrase` evicts the standby. | A thief with the phrase has made a second one. | Rule 5 |
| The standby is no member, and the hubs otherwise stay as they are. | The only laptop is evicted, or its thief has it leave, and the circle has ended. Offboarding, which goes by members, leaves the standby live. | Rules 4 and 5 |
| An inventory goes once one that was begun after its last addition has been complete for a week. | A desktop that has never had the laptop's work begins afresh, and replaces the laptop's. | Rule 9: the same member's |
| The same, within one device. | A laptop is put back from a backup, begins afresh, and a week later the newer work is gone. | Rule 6 |
| Additions end when a fresh inventory begins. | Its 8 MB of names take several short sittings, and nothing that is saved in them is in a complete inventory. | Rule 7 |
| A device is never complete while it is fetching. | A rescue ends after the join. The machine fetches nothing, completes an empty inventory, and after 30 days the lost laptop's goes. | Rule 6 |
| An inventory is taken up to any time. | Half of a first inventory has old versions without what replaced them, and is listed as the folder. | Rule 10 |
| The newest content is kept, and a full depot refuses. | A deck is saved eight times, and for two weeks no note is kept. A thief's flood does the same to the new laptop for a month. | Rule 8: the reserve, and the removed take no room |
| Only current files are kept. | The deck's last version does not fit, so the next inventory has none of them, and an unsynced deck is not even listed. The search found this too. | Rule 8 |
| The machine believes marks, but passes none on until a member agrees or there are two copies. | Both holders of a version are lost, or the time was too late. Nobody can ever agree, so the machine lists one version and the desktop another, for good. | Rule 11: the belief ends |

## What the further reading found

These are mutants too. Most had passed because a check excused them, or the model knew what the product cannot.

| The rule | Its shortest failure | Why it had passed | Now |
|---|---|---|---|
| The machine takes marks as a member's word, and passes them on. | The time is too late, or both holders are lost. The desktop then hides a file that it has whole behind a version that nobody has. For a unit no earlier version stands in, so a rescue breaks its repository. | Only agreement was checked, and they agreed. | Rule 11 |
| A thief's standby is shown in a list. | He has the phrase, and replaces the standby with one that looks the same. It survives the laptop's eviction, and admits him with no approval. | The phrase with a device excused everything. So would a keeper that asked no approval of a member. | Rule 3 |
| The same, as first mended | Of two rescues at once, one comes by the thief's standby and the other evicts it, so the first is held. The search found this. | It was new. | Rule 3: the older admits |
| `phrase` evicts the standby. | An admin approves a forgotten phrase. That record evicts nothing, and inventories go on being sealed to the old phrase. | The command was one step. | Rule 1 |
| `rescue --before TIME` | The replacement is stolen too. Its time lets in all that the first thief did. | The model knew each true time. | Rule 10 |
| Complete speaks of names alone. | The machine sleeps before it has the content. A member's inventory lets the lost laptop's go, with the only copy. | Fetching took no time. | Rule 9 |
| Inventories are parcels like others. | A thief signs as a guest for another device's. They have two copies and nobody waits, so they go. | It had no receipts. | Rule 9 |
| A restored device takes its inventory, and goes on. | It finishes one that it had half written before, which now has half of a past that it has forgotten. | Any earlier state excused the rest. | Rule 6 |
| The design's rule for units had been left out. | A commit is saved on a state whose other files nobody has. | An edit of an absent file became a new file. | Rule 12 |

Rule 11 had been argued from "a mark is never taken back, so a belief that cannot spread can never end". But the product has a stage that is taken back: *pending, and in effect*. `recover` already refuses a removed device's marks for this reason.
The cost is that the machine and the desktop can differ while a third member stays off, and that a file which only the lost devices had leaves the folder, by name, where it would have stayed unreadable.

These were found on paper, and have no mutant:

- **"The ticket has no asker" would give the share to anyone.** A key of zeros is a point of small order. One fixed signature verified under it for 237 of 1,000 messages, and a hub only compares the TLS key with the asker. The asker is `org.Nobody`.
- **The standby needs no wraps,** since a parcel carries each version's key. With them its keys would open every member's disk, even one that an eviction had sealed, and turning it on would rewrap the folder.
- **One helpdesk could destroy a lone user's files,** by evicting the standby, and so could a thief with the phrase. Neither can destroy a file today. Hence rule 5's 30 days.
- **A second join with a negated time would hide a stolen device** from the list of members. Hence rule 1.
- **`Log.Hear` goes by grants, and not by `Live`,** so it would take a standby for a peer.
- **A belief could spread by a waiver.** A device waives a removed author's lost save if it already shows a change that follows that. The desktop would then take the deletions of a `git gc` without its new pack. Hence the end of rule 11.
- **An addition can take several parcels,** and the user's time can fall between them. It counts only with its last.

## How it fits the formats of 0.3.1

| Fact | Where | What 0.3.1 does |
|---|---|---|
| A standby | A join with a negative time | Takes it for a member that never calls, and expects wraps for it. So such a device exchanges only logs in that circle, and `standby on` refuses while a keeper runs it, or a member may. An old admin's tool lists it as a device. |
| Its chunk secret | A last field of the ticket, under a key from the standby's seed. A second HPKE seal would pass the ticket's 2 KiB. | Is sent none |
| Requests, approvals and pieces | New messages of the hubs' protocol. They stay out of the dossier, whose encoding is fixed. | Refuses them |
| The policy | A new kind of notice | Keeps it, and passes it on |
| An inventory's series, and that it is complete | Marks, as for [the depot's rooms](depot-at-size.md#how-it-fits-the-formats-of-031) | Holds them as parcels with one copy, which a member can discard once their author is removed |

The order of building is the log, the keepers, and the commands with the console, which together let a machine back in. Inventories follow.

## Wrong guesses

- **A device that had left was taken for gone.** A leave voids nothing. A thief had the laptop leave, found the phrase later, and admitted a key on the log from before the leave.
  Offboarding already evicts those that have left, and a rescue must offer them too.
- **Retiring a standby by a leave was to be a mutant.** No invariant tells it from an eviction, since whoever has its keys has had the phrase, and only a new phrase is promised to help then. Eviction stays, as it costs nothing.
- **Merging the logs of both keepers was a rule of its own,** so that the machine knows every accepted eviction. The keepers' exchange in rule 2 gives that.

## Not modelled

- Lying keepers, lost keepers' disks, and the ticket that members give back to them. That should be signed by the standby, and kept by its id, so that a thief cannot put another in its place.
- The approval's code. The helpdesk must refuse a code that fits two requests.
- A thief who syncs with a member before the eviction. His changes are then in that member's inventory, whatever the time, and need `restore --device`.
- The order of a program's changes, pins, caches, the age of files, and ordinary parcels. A change that is unsynced and too large to keep is not listed, and the user must be told of it.
- Of units, only that a state is kept whole or not at all, and that each change rests on the last. Two inventories may have states that were made apart. A unit that is absent at a rescued machine must not be taken for one that has failed its seal.
- That a standby changes no count of copies, wait or verdict. The simulator checks that, with a twin circle.
- A thief who backdates a device's join. The model knows when each key was admitted, and the product only when a standby was.

## Limits

- The phrase with an approval, two keepers or the root key opens the folder.
- A thief with the phrase and an unlocked device can evict the standby. If he makes his own, and the user gives too late a time, he can return by it. Two rescues at once that both need his can leave each other held.
- Whoever makes a standby, or runs a rescue, with an altered program can keep its keys, and then needs no approval. So evicting a leaver's devices is not enough: offboard them.
- A standby cannot renew its share. After a rotation of the root key, or once former keepers have had two pieces, `status` asks for `standby on`.
- A thief who goes unreported for a week can replace that device's inventories, and so let those of long-removed devices go.
- An eviction of the standby or of its sponsor, or a new phrase, that is made out of the keepers' hearing can leave the new laptop held.
- Each removal can add a quota to what the depot holds, for 30 days.
