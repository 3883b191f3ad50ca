# Simulating units with a depot

## The problem

Testers kept breaking [units](units.md) that the simulations passed. At 959ed9aa, those failed 1 of 2,800 schedules. One had no depot. Another had a depot, but only commits.
And each took whatever a call had left for a real state, so a call that tore a unit passed.

## Options

| Option | Outcome |
|---|---|
| Add units to `test/sim` | Not built. It cannot make blocking calls, so it has no `put` or restore as users run them. |
| Add a depot to `TestUnits` | Not built. It lists every device after each step and steps through idle time, at about a second a schedule. |
| **A new schedule in `test/foldersim`, with a model of each call** | About four schedules a second on an idle core. Each save has a size of its own, so a state is a list of paths and sizes, which the test computes before the call. |

Each step draws from its own stream, so `-without` can leave steps out until a failure is a few lines long.

## Numbers

| Build | Schedules | Failed |
|---|---|---|
| 959ed9aa, with no excuses | 700 | 25 |
| With the first fixes, and two [excuses](../docs/testing.md) | 1,500 | 2 |
| With slow links, and a `put` before each eviction | 1,500 | 29 |
| With the fix to `recover`, a third excuse, and the seal's gate | 5,000 from 100001 | 8 |

Most of the first 25 were a look against a deletion. That is excused, and not fixed: the index shows until a chore drops it.

## Wrong guesses

- That random orders of frames were enough. No time passed during a transfer, and lost devices seldom used `put`. So it missed [the loss in `recover`](bugs/recover-gives-up-a-units-change.md) until that had been found on real processes.
- That a look which has lost does no harm, since it does not show. Four paths brought it back.

## What is left

- A unit that one device moves, while another deletes it file by file, can be refilled in part.
- A power cut just after an unsaved copy whose marker came last can leave the marker without the files.
- Versions can stay parked after both sides of a conflict are deleted apart.
- After a second eviction, `recover` said that it was incomplete, and a deposited change neither showed nor was listed. That is not traced.
- An undo can leave the empty directory of a repository that the thief made again.
- The chore that drops a looked-at index does not wait for a program's hold.

## After 0.4.0

Each turn at the depot and each `verify` that passes now reads every listed file from some device's store, and a look writes an index that can be read.

| Build | Schedules | Failed |
|---|---|---|
| With the fixes for refills, looks and dropped files | About 3,900 of the 10,000 from seed 73200000 | 73209473, [a restore that missed a moved unit](bugs/restore-is-silent-about-dropped-files.md) |
| With that fixed, and [bare deletions](bugs/deletion-of-a-unit-comes-as-bare-headers.md) recognised | 4346 of the 10,000 from seed 73300000 | None |

Neither sweep was run to its end. The schedules delete few files at a time, so they did not find the bare deletions. A real `rm -r` did.

Two older leads did not show again. A refill that is cut off is finished by another device, at every cut and for every pair of devices: `TestARefillThatIsCutOffIsFinishedByAnother`. A lone device still tells of a lost envelope after a second joins.
