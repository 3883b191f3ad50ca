# The depot, checked from outside

The outside check kept every member on, so a save went from one to another and the depot hardly mattered. The judge's rule for a lost deposit binds only
when the author is lost and no other member has the save. So the new rounds have one member on at a time, and end by losing the last to work.

## How each promise is checked

| Promise | Check |
|---|---|
| What was called deposited survives | A wait for `deposited`, or the answer to a sleep's warning, marks a change. The audit must find it after its author is emptied, or evicted and recovered once. |
| The next device has it | New rule: after a `sync` that names a depot, no read may lack an earlier deposit. |
| Hubs may be lost one after another | The judge excused any two lost hubs, however far apart. Now the first has 30 s to refill. |
| An evicted device gets nothing | Its key calls at each depot, in the old epoch and the new. |
| No slip stays | Every file of each hub is searched for cells, and for the bare bytes of slips that were sampled before the eviction. The search shares no code with the hub, and fails if its sample is empty. |
| No slip or plaintext in the bucket | A proxy keeps every upload, so deleted objects are searched too. |
| Clear refusals | Bad and oversized parcels must get their own codes, and a full quota must show in `status`. |

## What it found in the product

No run lost a deposit, or leaked. The first fault below showed in a run. The others came from reading the code with the same faults in mind.

| Fault | Cause | Fix |
|---|---|---|
| With the bucket down, a device that had just started deposited nothing in two minutes. | It first asks for labels, and each keeper hangs up when it cannot read one. The bucket's test had a caller that asked for nothing. | After such a round of the keepers, 20 s of a session that only deposits. |
| What a depot had lost, and another keeper had given back, was not collected until the next session. | Each parcel and chunk was tried once. | It is asked for again when it is listed as sound. |
| `sync` said "Collected from the depot" of one that was emptied or damaged. | Only `recover` heeded a partial listing. | `sync`, `evict`, `invite`, `leave` and `adopt` do too. |
| A keeper with no room listed as if it had all. | Only a loss made it partial. | So does a visit that finds no room. |
| One nearly full hub stopped its devices' deposits. | A full disk looked like a full quota, which every keeper shares. | If the listing shows that the quota has room, the device tries the next. |
| With a clock 30 days out, a device would give up a damaged parcel at once, which frees it at the sound keepers too. | Age was the only test. | Not while the depot says that others may have more. This has no test of its own. |

Having the hub answer "absent" for what it cannot read was the smaller change, and was not built: a device would take that for a loss, and would stay at a keeper whose store alone had failed.

A session that only deposits does not stand in for a member. So new files still wait for ignore rules that may be in the bucket, while edits go.

## What it found in itself

Three builds were broken on purpose, to see each caught on real processes.

| Build | Verdict |
|---|---|
| Serves any key | Caught: three hubs answered. |
| Never syncs | **Passed** at first. A blackout drew each hub's fate, and one that is only killed keeps its page cache. With all losing power, five deposits were lost. |
| Never erases | Caught on all three hubs, once the ten minutes were over. |

The rule for the next device at first judged nothing: `sync --wait saved` names no depot. The verdict now counts deposits and collections, so that an idle rule shows.
A test falsifies a real record in four ways.

Linux has one time of day, and Go does not ask libc for it. So `--clocks` builds the program with an overlay of package `time`.

## Not checked

- More than three hubs, one circle, or a few megabytes.
- A bucket that loses or rolls back its objects.
- Slips in a disk's free blocks. Only files are searched.
- A clock that jumps under a running process.
