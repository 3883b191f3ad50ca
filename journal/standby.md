# The standby: getting back in with no other device on

A laptop is stolen on a trip, and the desktop is off at home. The helpdesk can evict the laptop, but a join needs a running member, so the new laptop has nothing until its owner is home.
Someone with one device loses everything. A design for this had been read twice and had never run, so it was modelled first, in `test/model/standby`. **None of it is built.**
This page has the rules as the model left them, and what each replaced.

## Getting back in

1. **A standby is a key in the circle's log that runs nowhere.** Its join is ordinary, with the time negated. It gets wraps, and is no peer, copy or author.
   Its keys come from the owner phrase and a random share, of which each of three keepers has a piece. Any two give the share. Neither the share nor the keys reach a disk.
2. **A keeper gives its piece only after it has exchanged logs with another keeper,** and only if all of this holds in both:
   - The helpdesk has approved this machine's key, within the last day. Sign-on is no approval.
   - That key has not been removed.
   - The owner key has signed *this* request, on this connection.
   - The standby and the owner key of its join are live, and the user is not suspended.
3. **The standby admits the machine, and stays.** The machine lists the devices, those that have left too, and evicts the ones that the user calls lost.
4. **A circle with a live standby has not ended,** though it has no member.
5. **A new phrase evicts every standby,** and makes one. Offboarding evicts them all.

## Inventories

An inventory is one device's headers and firm marks, with some content, deposited for the standby and then kept up to date.

6. **Each device that lists the folder keeps its own.** One that has yet to be filled writes none. One that is behind its own inventory, after a restore, takes that first.
7. **It begins afresh each week if anything has changed, and goes on adding to the old one until the new one is complete.** Complete speaks of names alone, so a full depot cannot put it off.
8. **It keeps whole files:** small ones first, then the newest, within half the quota. Where the current version does not fit, it goes on keeping the one that it has kept.
   An eighth of the quota is for small files. What only removed devices' inventories hold takes none of the quota.
9. **An inventory goes once a later one by the same member has been complete for seven days.** A removed device's replaces nothing.
   It goes after 30 days, and only if a member has completed one since the removal, seven days ago or more.
10. **A rescue takes only inventories that were complete:** members' as they are, and each removed device's up to a time that the user gives, by the keepers' clock. With none, the machine is a member that is still catching up.
11. **It takes their firm marks as a member's word,** and passes them on like any other.

## What is checked

| World | Invariant |
|---|---|
| Access | 1. No share leaves for someone without the phrase. |
| | 2. A thief gets no standby's keys, unless he has had the phrase together with an approval or a device that was not yet evicted. |
| | 3. With the same exception he ends with no live key. A new phrase ends the exception. |
| | 4. No piece leaves once two keepers have the standby's eviction. |
| | 5. A rescue works with any one keeper down, also when the last member has left or been evicted. |
| | 6. A rescued machine stays a member, also beside a second rescue. |
| | 7. A suspended user gets no piece, and an offboarded one ends with no live key. |
| Inventories | 1. A rescue lists all that any device had said it would, or what has replaced that. |
| | 2. It opens all that they last kept. |
| | 3. It never gives a part of the past as the folder. |
| | 4. With the true time, it has no change of the thief's. |
| | 5. A small file is kept, whatever else has been saved, once any thief is evicted. |
| | 6. A member has at most three inventories beside the one that it is writing. |
| | 7. All the user's devices end with one folder, even if the time was too late. |

The first world runs on the product's own log. Its thief signs any record on any log that he has seen, offers it with each key that he has, and asks every keeper for every piece after each step.
A schedule there has up to 16 steps, and one of inventories up to 30. The tests play 300 of each and 25 mutants, in about 6 CPU seconds. Sweeps of 100,000 and of 600,000 passed.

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
| The machine believes marks, but passes none on until a member agrees or there are two copies. | Both holders of a version are lost, or the time was too late. Nobody can ever agree, so the machine lists one version and the desktop another, for good. | Rule 11 |

The last removes a mechanism. A mark is never taken back, so a belief that cannot spread can never end either. Up to the time that the user gives, the laptop was a member, and any member that met it would have believed it.
The cost is that too late a time lets a thief's empty versions reach the desktop. They are listed as lost there, it keeps the versions before them, and `restore --device` undoes them.

## Wrong guesses

- **A device that had left was taken for gone.** A leave voids nothing. A thief had the laptop leave, found the phrase later, and admitted a key on the log from before the leave.
  Offboarding already evicts those that have left, and a rescue must offer them too.
- **Retiring a standby by a leave was to be a mutant.** No invariant tells it from an eviction, since whoever has its keys has had the phrase, and only a new phrase is promised to help then. Eviction stays, as it costs nothing.
- **Merging the logs of both keepers was a rule of its own,** so that the machine knows every accepted eviction. The keepers' exchange in rule 2 gives that.

## Not modelled

- Lying keepers, lost keepers' disks, and the ticket that members give back to them. That should be signed by the standby, and kept by its id, so that a thief cannot put another in its place.
- The approval's code. The helpdesk must refuse a code that fits two requests.
- Checkpoints, the order of a program's changes, pins, caches, the age of files, and ordinary parcels. A change that is unsynced and too large to keep is not listed, and the user must be told of it.
- Of units, only that a state is kept whole or not at all. A unit that is absent at a rescued machine must not be taken for one that has failed its seal.
- That a standby changes no count of copies, wait or verdict. That needs the simulator, with a twin circle.

## Limits

- The phrase with an approval, two keepers or the root key opens the folder.
- A thief with the phrase and an unlocked device can evict the standby, or make his own and return by it. So the list of devices at an eviction must show each standby, with its sponsor.
- A thief who goes unreported for a week can replace that device's inventories, and so let those of long-removed devices go.
- An eviction of the standby or of its sponsor, or a new phrase, that is made out of the keepers' hearing can leave the new laptop held.
- Each removal can add a quota to what the depot holds, for 30 days.
