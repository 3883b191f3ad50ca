# Some schedules of units with a depot fail

**Found by** a model, with `TestUnitsWithADepot`. At 6e97117b, 29 of 10,000 schedules failed, from seed 7000001. Four of those passed at f927327d.

| Schedules | Fixed |
|---|---|
| 10 | [A side that only deleted](side-that-only-deleted-yields.md) |
| 3 | [A header that `recover` skipped](recover-skips-header-of-deposited-content.md) |
| 3 | [A move that overtook a founding](move-overtakes-units-founding.md) |
| 2 | [A rename that showed too soon](rename-shows-unit-before-its-founding.md) |
| 1 each | [A save in the wrong side](save-enters-empty-unit-of-same-name.md), [a copy's name](unit-merges-with-copy-of-its-name.md), and [a copy with only an index](look-gives-deleted-side-a-copy.md) |

Later sweeps found 6 failures in 4,000 schedules from 11000001, 3 in 5,000 from 12000001, 9 in 10,000 from 13000001, and 6 in 10,000 from 14000001, with fixes in between.

| Schedules | Fixed |
|---|---|
| 8101065, 8300478, 9000494, 9003658, and by its story 7001999 | [A deleted unit was plain](new-unit-deleted-around-changed-repository.md), and so was its refill. `TestAMovedUnitIsRefilledAllAtOnce` and `TestASaveInAMovedUnitStaysApartFromItsRefill` show it. |
| 9007298, 11001141, 11002287, 12000708, 12003892 | [A copy with one file](ended-unit-leaves-copy-of-one-file.md) |
| 7004073, 11002288, 12003178 | [Where a side came from](restore-misjudges-where-a-side-came-from.md) |
| 13001770, 13003141, 13006935 | [Looks in a refill](refill-mixes-looks-into-repository.md) |
| 14002529 | [A rival's name](undo-gives-side-its-rivals-earlier-name.md) |
| 7000836, 7007255 | [A rename that showed too soon](rename-shows-unit-before-its-founding.md) |
| 8300809, 13000264, 13000827 | [A deleted state's look](undo-revives-look-of-deleted-repository.md), [a wrong seal](moving-unit-into-its-copy-seals-that-as-deleted.md), and [a held copy](held-copy-merges-with-unit-of-its-name.md) |
| 11000719 | [A power cut after a copy](power-cut-drops-copy-of-others-side.md) |
| 14004891, 14005127 | [Late saves](late-saves-are-copied-one-by-one.md) |
| 14009808 | [A restore of an unmarked unit](restore-makes-unmarked-unit-plain.md) |

## Open

    go test ./test/foldersim -run UnitsWithADepot -args -seeds 1 -shown -seed SEED -without MASK

| Seed | Mask | What happens |
|---|---|---|
| 9001622, 11001137, 14003202 | 16774079, 16775415, 16220119 | A lost device's half-sent change stays parked while the members only take turns. It is given up only once all are in reach at once. |
| 13001830 | 16576291 | With history off, two devices delete a copy that a third has yet to show. There it stays hidden and parked. |
| 8101346 | 16769544 | With history off, a look that arrives as a stub does not release the index that an end has kept. The next look shows beside that, as a conflict copy. |
| 13009025, 14006751 | 16776770, 13494400 | A program holds a deleted repository that only a look keeps. A chore drops the look under it. |

Two more no longer fail at their seeds, though no fix was made for them. In 13005180, a file of a directory whose version was skipped showed for a moment in a `lost-…` directory. 11000503 was not traced.

At de901cb6, 4 of 10,000 schedules from 15000000 failed: 15002134, 15005675, 15006695 and 15007278. None is traced. In the two that were read, a unit was in a state that no program had left, once a `.git` with only its index.
