# History has a floor

## The problem

Merging reads history. A rename beats a deletion only if somebody still has the bytes, a moved directory is refilled from history,
and a version that was deleted unread comes back from there. Yet `--history-days 0` and `--history-size` could remove all of it.
Each loss that followed had been given an exception of its own: a reprieve of 70 s in memory, and a rule that spared a deleted file
which a cache lacked, while there was room. Each exception had corners, and three known issues were those corners.

## The rule

- History lasts at least a day. `--history-days 0` still starts, and means that.
- A version that an absent member still lists outlasts any age and size.
- Only a purge or a full disk overrides either. The reprieve and the room for spared files are gone.

## What was tried

| Option | Result |
|---|---|
| Spare every version whose successor some member has not heard of | Not built. A laptop in a drawer would pin every save for good. |
| Spare only what a member lacks the content of, as before | A cache can drop a file after its last report, and then rename it. |
| Spare what a member lists, inside units too | With no other history, 8 of 120 schedules broke: a replay took the spared versions for a state. Units keep their own rule, `neededForUnits`, and the day. |
| **Spare what a member lists, outside units** | Chosen. |

## The cost

A member lists one version of each file, so each absent member pins at most one old copy of the folder. With one away, and a file
of 2 MiB rewritten five times, the packs hold two versions after 30 days, where they held one. They hold one again once that member has
returned or been evicted (`TestAnAbsentMemberPinsOneCopyUntilItReturnsOrIsEvicted`). A device with `--history-days 0` now frees
a deleted file after a day, or at a purge, where it took seconds.

The floor goes by the members' last reports, which are in the index. At first an absent member [pinned nothing after a rebuild](bugs/rebuilt-index-frees-what-an-absent-member-lists.md).
Taking no report for "lists everything" would stop all expiry where two members never meet. So each member is taken to list all that the device had when its index was
rebuilt or first filled, until it is known to have heard what replaced that. It then pins the history of that moment besides one folder, and nothing later.

## What the change turned up

**A refill brought back a replaced version.** Seed 37 of `in-pairs` took another course once its history stayed. An edit had outlived a directory's deletion,
and the deleter later deleted that too. The refill counted all of a deleter's deletions as one sweep. It now counts those up to the directory's own
(`TestARefillLeavesWhatTheDeleterDeletedAfterTheDirectory`). My first fix asked whether the old version had been struck with the directory, and did nothing:
the version knew only of the edit.

**A deleted file comes back at a rejoin.** A laptop saves a file whose header alone reaches the circle, deletes it apart, is evicted, and joins again.
With history, the file then shows. That looked like a bug, and is the rule: what an evicted device did unheard removes nothing, since a thief may have done it,
and here its history has the only copy. `TestDeletionThatTheCircleNeverHeardOfTakesNoSaveAtARejoin` holds it.
