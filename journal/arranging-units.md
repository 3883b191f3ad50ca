# Thousands of units, and thousands of lots

## The problem

Every `.git`, `.pages` or `.app` is a unit, and a person may have thousands. Each new one had `Tree.arrange` go through them all five times, under the lock.
With that mended, profiles of 4,500 bundles with 1,500 conflicts showed the next walks, one behind another:

| Job | What it went through | Share of the job |
|---|---|---|
| An import | `arrange`: every unit, for each new one | 80% |
| A save beside 1,500 conflicts: 38 ms | `UnitsToReview` read every unit's notes, and `UnitChore` ran for each side of each conflict | 71% |
| `rm -r`: 33 s on each device | The same, after each batch | 57% |
| `restore`: not done after 170 s | The same, and `DirsToRefill` went through every directory | 65% |
| Collecting a repository of 24,000 files that changed offline: 55 s | `parkedStamps` sorted every lot after each batch, `giveUpMissing` read every bare header, and the chores ran after each arrival | 31%, 26%, 14% |

The limit is what the same files cost in plain directories.

## Options

| Design | Verdict |
|---|---|
| Arrange once for each batch | Not built. A version's gate reads what the last one has arranged, and a single save would still walk them all. |
| Skip the arrangement for a unit with no relatives | Not built. It does nothing for a folder with conflicts, which was the worst case. |
| Arrange only what is near a change, by the same code | Chosen. |
| Review only what is near a change, and what is waiting | Chosen. |
| Say for each waiting unit what it waits for | Not built. Chores wait for presence, time, waivers and the depot, and to miss one would leave a conflict unresolved. |
| Rest after a review of many | Chosen for those: 100 µs for each unit and lot, and at most 2 s. `sync` waits for the review that is put off. |

## What was built

- Units are indexed by family, and by each name that they have or have tried. A change **disturbs** its unit, and those that want its name.
  When directories merge or part, all the units below them are disturbed. `arrange` runs when it did before, on the disturbed units and all that share a family or a name with them.
- Names are indexed under the directory that a version gives, and merged directories are resolved at the lookup. So a merge leaves no entry stale, not even a hidden unit's.
- A review looks at the disturbed units, their families and rivals, and those that had a chore last time. A side of a conflict drops out once a chore has left it as it is.
- A unit's lots are kept in order, and the survey of a gap goes on from where it stopped.

## Figures

These are of one device's CPU, with bundles of three files. Old (578d0561) and new ran alternately, on a busy machine. The new program has the other work of those days too.

| Job | 240 bundles, old | New | 2,400 bundles, old | New |
|---|---|---|---|---|
| Import them, s | 0.27, 0.28, 0.30 | 0.19, 0.18, 0.19 | 14.8, 15.9, 14.3 | 1.4, 1.1, 1.3 |
| Collect them, s | 0.55, 0.64, 0.57 | 0.42, 0.46, 0.46 | 20.7, 25.7, 21.7 | 1.5, 1.5, 1.4 |
| Save one more, ms | 5.4, 5.5, 5.0 | 2.6, 2.7, 2.8 | 14.6, 12.7, 14.9 | 2.8, 2.9, 2.6 |
| A conflict in each third one, s | 1.00, 0.99, 0.88 | 0.22, 0.28, 0.26 | 79, 86, 75 | 2.2, 2.3, 2.0 |
| A save in one of those, ms | 5.6, 5.9, 5.5 | 2.3, 2.3, 2.0 | 54, 53, 50 | 4.5, 3.3, 3.0 |

| Collect a repository that changed offline, s | Old | New |
|---|---|---|
| 2,400 files | 0.68, 0.66, 0.72 | 0.61, 0.77, 0.68 |
| 24,000 files | 26.8, 39.6, 27.4 | 4.6, 3.9, 4.6 |

In single runs of the new program, 21,000 bundles cost 0.96 ms each to import and 5.9 ms for each conflict, where 4,500 cost 0.79 and 5.2.
A repository of 120,000 files took 43 s, of which 5 s was one more walk, in `isTorn`. That has been removed since.
`BenchmarkANewUnitAmongMany` times the tree alone.

## Checks

A build in which each arrangement and review also went through all the other units, and failed if one of those would have changed or had a chore,
passed the tests of `folder` and `foldersim`, and 360 fresh schedules of units. `TestUnitsAreArrangedAsIfAllWere` keeps that comparison.

A wrong guess was that `arrange` was the whole cost. It was the only one that the script showed, since that makes no conflict and deletes nothing.
