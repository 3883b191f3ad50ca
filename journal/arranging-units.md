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

## Checks

A build in which each arrangement and review also went through all the other units, and failed if one of those would have changed or had a chore,
passed the tests of `folder` and `foldersim`, and 360 fresh schedules of units. `TestUnitsAreArrangedAsIfAllWere` keeps that comparison.

A wrong guess was that `arrange` was the whole cost. It was the only one that the script showed, since that makes no conflict and deletes nothing.
