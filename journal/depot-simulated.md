# The depot in the simulator

## The problem

[The model](depot-model.md) checks the depot's design, and shares no code with it. The replica's own tests play the stories that someone thought of.
Neither tries the depot together with returns, caches, checkpoints and lost disks, where most earlier faults were.

## How it is put in

| Question | Chosen | Weighed |
|---|---|---|
| The hub | `depot.Memory`, which runs the rules that ship. One keeper or two, and the second hears of records late. | The whole hub has goroutines, so a seed would not replay. |
| A hub that lies | A proxy that parses each frame, spoils some, and has a hoard of all that was ever sent. | A second, false depot would need the rules written twice. |
| Calls that block, such as `TakeLeft` | Each runs as a coroutine. Its context gives way to the world whenever it is asked whether it is done. | A twin of each call that does not block, which no user would run. |
| Parcels' ids differ in each replay | The trace numbers them, and no choice depends on one. | |
| "Deposited" | Two checks. One looks for the headers and chunks at that instant. The other owes the save at the end, after the owner has run `recover`. | Cloning a member and letting it collect. With three members it may need the third, so it proves no more. |

## What it found

The first 500 schedules had 46 failures, about a third of them the fault of a new check.

| Fault | Now |
|---|---|
| A key that joined again made its thief's parcels admissible, since the depositor was a member. | A parcel is judged by the heads that it names. |
| The first fix for that refused such parcels. They can hold the owner's last work, which the thief has saved over at home. | They are left work, though their device is a member. |
| A checkpoint listed a version that only a removed device's parcel had. It was in the frontier, so the member said "stored", and the last copy went. | It counts as left until its envelope is here. |
| A rename or deletion settles at once, so it passed for part of a first fill. It was called deposited, and never was. | A first fill has only what another member has had. |
| Found by reading that trace: a save was called deposited though it followed a header that only an evicted member had had. The other member had never been heard. | After a removal, such a member counts as empty. |
| A session that was stirred before its first listing never deposited. | The listing wakes it. |
| `Collect` on a session that had been idle for 3 s said at once that no depot had answered. | The wait starts at the ping. |
| A parcel with no header and no new chunk was only a label. The depot took it for a note, and it was sent at each waking. | It carries a header. |
| A proposal of a checkpoint that came during a start was not signed, and blocked the next. | The end of the start looks again. |
| A checkpoint was deposited ten times a second for a peer that counted as away, though it was connected and had it. | Its flow says which it has, and a checkpoint that comes back waits a minute. |
| One keeper saw an eviction and a return in one merge, and refused the other's parcels for want of a slip. | Both go by the records. |
| Parcels stayed for good: one whose bytes or chunks were lost, one that followed a lost header, one that caches had split between them, and one whose headers a checkpoint had since forgotten. | Each goes, after 7 to 30 days if anything could still mend it. |

Wrong guesses in the checks: history ages only while its device is on, so a jump of the clock between shifts forgets nothing. And a circle can look settled before its devices have dialled a depot.

## Mutants

Nine are in `test/mutate/depot.go`. Eight were caught at once, the slowest at seed 705. A depot that drops a removed device's work was missed, since no keeper tended between the eviction and the recovery. One now always does.

## Fresh schedules

| Commit | Schedules | Failed |
|---|---|---|
| 31be52b1 | 5,000 | 3 |
| 76ebb874 | 6,019 | 5 |
| 2447ecb0 | 12,500 | 0 |
| 1cad4e2e | 11,250 | 2, [since fixed](answers-by-note.md) |

## What is left

- The end owes a deposited save only if every other member has kept its disk, since the ledger does not know which copies the save built on. The promise needs fewer.
- A damaged parcel is not passed between keepers. It stays until members come to its own, and the simulator sends them there.
- The thief runs the real replica, so its parcels are well formed. Garbage is left to the replica's tests.
- Withheld files and units are not in this simulator at all.
