# Inventories, as built

[The standby's rules](standby.md#inventories) 6 to 12 say what a device keeps for a rescue, and what a rescue takes. This page has where the product is blunter than those, and what building it showed.
[The format](../docs/formats/inventory.md) has the bytes.

## The shape

An inventory is a chain of ordinary parcels with a mark. So keepers pass it on, mend it and move it to a store with no new code, and a chunk that two inventories or an ordinary parcel list is stored and sent once.
A device writes it on the bulk lane, one parcel at a time, and only [its cheap part](#during-a-long-upload) passes the deposits. No save, verdict or waking waits for it. A sleep waits for the names and the new content, and not for a backlog.

What a device has written is a row of its index, and the depot lists each series' last parcel and length. If the two differ, as after a restore, a crash or a change of keeper, the device reads its own labels.
That is the taker with another key, so rule 6 needs no way to notice a restore.

## When the room is full

Ten saves of a deck filled a room that was promised five times the folder. Replaced versions have to give way, but they are also what undoes a thief's overwriting, and a hub cannot tell him from the owner.

| Option | Why not |
|---|---|
| A full room begins a fresh series, and the hub lets the old one go early | A thief completes an empty one, and the names go too. Allowing that only for young series still gives him the last day's work. |
| Add a file that is saved often less often | The last version must be kept at a sleep, and the room is full by then. |
| The hub frees chunks that a member names | A parcel's list is signed, and keepers mend what is missing from it. |
| **Content beyond half the quota goes in parcels beside the series, which their author may withdraw** | Chosen. The directive and the receipt exist, and a hub of 0.4.0 just keeps them. |

So a thief can take back only what was added while the room was over half full, and no name. A spare lists all of its chunks, and is nobody's base.
A spare with several files goes only once all are replaced. `status` names what then finds no room.

The bound of 100,000 files was the device's guess at a hub's memory, and hid what it dropped. The hub has its own bound, so the guess is gone. That one is now for each series, or a fresh one had only what its predecessor left.

### With several members

That first held only for a circle of one. A parcel was a spare by the bytes that it *brought*, so the second device to list a version, or the first if a deposit had brought it, put it in its line for good. It now goes by the bytes that it lists.
That left the spares of a device that is off, which nobody else can withdraw.

| Option | Why not |
|---|---|
| Any member may withdraw any spare, or the hub drops the twins of one | A thief could then empty the upper half of the desktop's inventory too. |
| The hub counts only the caller's spares against it | The size would no longer bound a hub's disk, and it needs new hubs. |
| Withdraw whatever is replaced, at once | With the room just over half full, deleting the folder would take that content from the hubs for no need. |
| **Withdraw replaced content while less than 3/8 is free** | Chosen. A device goes off with room for a file of a quarter of the quota, beside the eighth for small ones, unless current files fill it. |

What was current when a device went off holds its room until it is back. That is its state of the folder, and `status` names what does not fit.

A device cannot tell what a withdrawal frees, since others may list the same chunks. It used to add the spare's size to the room, and now waits for the hub's word, and withdraws more after each refusal while that could be enough.

## What was passed over

A look judges only new contents, and each look's lot has half the quota. So what was once passed over stayed out for the week.
To judge it again with each lot would let an import creep in, half a quota at a time, until no later save had room. So there are two rules:

- A unit that is wanted and not kept is remembered with its files. It is judged as new when one of them goes, or the last has come.
- Crowded files get what a fresh series would have: half the quota, less the current content that is kept. That takes a walk over the kept files, so it waits until a 64th of the quota or 1 MiB more has left the folder than has been added.

A first draft also walked each such unit after any move. That was needless: a move out of a unit is a copy and a deletion.

## During a long upload

A rescued machine can open no deposit, so a save that was called deposited behind a film was in no rescue until the film had gone. To put the whole inventory first would hold the film's only copy behind a backlog of 500 MB, and send an import's chunks twice.
So names pass, and contents that the depot has already, and up to 1 MiB of others for each look. The weekly fresh series waits.

Such a parcel does not ask what the depot lacks. A hub takes a question for the start of a new upload, and after 30 s may drop the film's chunks as abandoned when room is short. The parcel goes with no chunks, and the refusal names any that are lacking.

## Where it is blunter than the rules

The model has the first three.

| The rule | Built | Why |
|---|---|---|
| 9: an inventory stays while a member that has taken it is fetching | All removed devices' stay while any member's own inventory says that it is fetching, or a rescued member has none. | The keepers would have had to record takers, and agree on that. |
| 11: a believed version that is whole becomes firm | Only by a second copy, or on a lone device, as any other does | It needs no new ground for a mark. |
| 6: a restored device abandons an unfinished inventory | Only if it lacks a header of that | A crash between two parcels looks the same, and would start 8 MB again. |
| 11: a lost version holds back its unit | From the next start, which builds a new index, and `status` asks for that. | The tree can take back one version, and not what rests on it. |
| 11: held-up saves are copied aside | When the user runs `recover` | That code exists. |
| Only the machine that a keeper has given its piece takes inventories | Any member that a standby has admitted | Slips are useless without the standby's key, and one keeper may not have been asked. |

A circle of one also has the depot's shared room for its content, and keeps old and large files too. It has no other use for that room, and nowhere else to get them from.

## What is checked

The scenes `mishap-one`, `-two` and `-three` have a user work for weeks, with restores and crashes, and then lose all but perhaps a desktop, once or twice. A thief may work on a device, and the user may give too late a time.
They check the journal's invariants 1, 2 and 4 to 10, with every check of an ordinary schedule. `stocked` adds inventories and rescues to the random script, with all of its faults.
Each scene ends with one more rescue, with every device off, which must list exactly the members' folder.

If the machine and the members differ over a lost save, that check still compares every file that the save does not touch, and opens all that is kept.

`mishap-cut` checks invariant 3. A lone device makes additions of several parcels, and a rescue is tried with a time inside each. It must admit all that it takes, and end with headers that the device once had.
It fails if the taker counts a part of an addition. Rule 12 is in unit tests and the model only, since the simulator has no units.

| Found by the simulator, or in reading its failures | Now |
|---|---|
| A keeper that loses parcels has a device begin afresh each time. After eight, the depot took no more, and only a later one could have let those go. Eight `standby on` did the same. | The limit counts those that can be added to. |
| A lone device fills its budget, and then gets company and a smaller quota. Small files from the newcomer, older than the series, were not kept. | Each lot has a little room for those. |
| A machine said that it had fetched everything before its own inventory listed that. | It is fetching until then. |

### Sweeps

Each played `rescues`, `stocked` and the three mishaps about equally. [Every failure was traced](bugs/simulated-schedules-fail.md#open).

| Build | First seed | Schedules | Failures |
|---|---|---|---|
| 10ed7979 | 9200000000 | 7,300 | 1, which the next row has too |
| A draft of 2db88ae5 | 9200000000 | 20,000 | 4: one fixed, one spare copy that is open, and two faults of checks, which are not mended |
| 67bbee38 | 9200004000 | 10,000 | 1, fixed |
| 152a967a | 9200008000 | 15,000 | 4: three fixed, and one undone rename that is open |

That is 45,000 different schedules with 9 failures. In none were bytes lost that a user still wanted, though the fault of 9200008992 could have lost some.
No build has passed 20,000 without a failure, and the last three fixes and the sparing of an evicted circle's deposits came after the last sweep. `mishap-cut` passed 200 schedules at 152a967a, with 472 times inside an addition.

The rules of [a rescue's checkpoints](rescue-and-checkpoints.md) were swept on several builds up to 955114d1: about 10,300 fresh schedules, most of `mishap-trip`, and not the 20,000 intended. Six failed. One is fixed, two were the twin's old rule, and three were traced later:

| Seed | What the trace shows |
|---|---|
| `mishap-three` 8200000091 | [Fixed](bugs/a-lost-file-is-put-back-to-a-rename.md). A rescued machine put a lost file back once a second, without end. |
| `stocked` 8200000578 | [Fixed](bugs/a-carrier-that-was-thought-lost-stays.md). The rescue was right, and the members had a spare copy. |
| `mishap-trip` 8100000292 | [The check's fault](bugs/check-wants-a-recovery-of-a-lost-edit-to-pass.md). `recover` rightly names an edit whose base is lost. |

## What it takes

`path-rescue` has 20,000 files of 4 KiB, at 100 Mbit/s and 30 ms. These are three runs on a quiet machine of 32 cores.

| | Goal | Runs |
|---|---|---|
| From the approval to the whole listing | 10 s | 5.1, 5.2 and 7.6 s |
| Then to the newest file, of 1 MB | 1 s | Under 6 ms. It is unsynced, so the listing has waited for it. |
| Then to every file | | 6.9 to 7.5 s |
| Waking to the newest file, without and with a standby | No difference | 118 to 120 ms, and 119 |
| A save of 66 kB to deposited, likewise | No difference | 42 ms, and 41 to 43 |
| Added to the saves' upload | A tenth | 1% |
| Added to the import's upload | A tenth | 13%, a miss. It is about 650 bytes a file, since the inventory has each envelope again. |

## Wrong guesses

- **A rescue that counted one file of two was taken for a keeper that lagged.** It now polls the keepers, as it should, and the count still failed. A removed device's unsynced file is listed only with its content, and the count had raced the fetch.
- **Five minutes' delay seemed harmless beside a deposit.** But a rescued machine cannot open deposits, so a snatched laptop's last saves were missing though `status` had called them safe.

## Limits

- A change is in no inventory for up to five minutes. With no member in reach that starts at 10 s, and grows by half a second with each addition of the week.
  If the device is lost in that time without sleeping, a rescue lacks it until a member that has collected it is on.
- An inventory cannot take back a mark. A second rescue believes a lost version again, until its members have answered.
- A mark does not undo a waiver. A save that was given up and later found is listed after a rescue only if it was kept, or once a member is on.
- A device that shows a checkpoint of over 3 MiB can write no inventory.
- A purge takes a week to reach the hubs, since a thief can purge too.
- A rescued machine that is still fetching from a silent keeper says so until that is back or removed.
- Nothing yet gets an evicted standby's inventories back, though they stay for 30 days.
