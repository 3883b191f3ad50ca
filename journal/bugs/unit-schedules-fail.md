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

From 15000000, 4 of 10,000 failed at de901cb6. From 16000000, 2 of 4,000 failed at 1f58a3c9. Then 43,250 from 16100000 were played as the fixes below were made, and 16 failed: 6 of those in an undo or a restore.

| Schedules | Fixed |
|---|---|
| 15002134, 16001827 | A parked deletion made a founding look revoked, and `copyMissed` took the unit's first files for missed saves: `TestAParkedDeletionGivesTheFirstFilesOfAUnitNoCopy` |
| 13009025, 14006751, 16114770, 16135276, and by its story 8101346 | [An index that outlived its repository](deleted-repository-shows-its-index.md) |
| 16108902 | [A part of a bundle that `recover` copied](../incomplete-units.md) |
| 16109956 | [A power cut under a founding](power-cut-leaves-new-unit-without-files.md) |
| 16110365 | [A side with an old name](rebuilt-side-has-an-old-name.md) |
| 16121344, 16121583 | A first try at the index's fix left an end parked. They led to [a move that two deletions undid](two-deletions-undo-a-units-move.md). |
| 16132168 | With thin history, `restore --at` succeeded without a unit that had expired with its parents. It now names them. |
| 16141883 | [A side under a copy's name](restore-drops-side-under-a-copys-name.md) |
| 17002625, the one failure in 10,000 from 17000000 | [A rename that showed too soon](rename-shows-unit-before-its-founding.md) |
| 16141943, 16112639 | [A unit's directory that came back with no stamp](restored-bundle-shows-empty-at-first.md) |
| 21002594, the one failure in 3,000 from 21000000 | [Plain work that passed for later](undo-takes-earlier-plain-work-for-later.md) |
| 22004610 and 22004435, the failures in 5,000 from 22000000 | [A unit dropped for a copy that then went](unit-dropped-for-a-copy-that-goes-as-deleted.md), and [an index beside its look](refill-brings-back-an-index-and-its-look.md) |
| 16107477 | The test's fault: its user went on with names that a hold had kept, and made a plain directory that the oracle took for a unit. |

From 23000000, 2 of 8,300 failed at 918649d2: 23000789, and 23005082, which is the stall below.
From 24000000, 2 of 10,000 failed with the code of dccc5580: 24002267, which is that stall by its story, and 24004225. All four also fail at 10ed7979, and none reports a lost state, though a schedule stops at its first fault.

## Open

    go test ./test/foldersim -run UnitsWithADepot -args -seeds 1 -shown -seed SEED -without MASK

Any change to the replica may shift a schedule.

| Seed | Mask | What happens |
|---|---|---|
| 9001622, 11001137, 14003202, 16120862, 16122532 | 16774079, 16775415, 16220119, 16764927, 16777193 | A stall, reported as `parked`. A lost device's half-sent change stays parked while the members only take turns, and is given up once all of them and the depot are in reach at once. With that added at their end, 14003202 and 16122532 pass every check. The other three no longer repeat. The unit shows whole meanwhile, and `recover` has named the change. |
| 23000789 | 0 | A whole side is named as incomplete, with all its files. A power cut has taken two saves, and two puts later the line has lost the tag that tells their run from the next. So `showsTorn` takes them to be on the way to the state. To ask for the tag would let a side that does lack a file pass for whole. |
| 24004225 | 0 | No device keeps any history. One copies the other's side of a repository from what is parked, and an earlier look stands in for the index that it no longer has, since a sum covers only that file's name. The other still has its own, later state. |
| 15005675, 15006695 | 16776950, 13631455 | No device keeps any history, which now takes a full disk or a purge. A repository that is moved, deleted and looked at stays with only its index. |

`TestAnUndoTakesBackASideThatWasPlainWhenItParted` meets a stall like the first if its devices only take turns. The device that saved in the plain directory keeps the other's founding parked until it has
that one in reach, since it may only be behind. Both show the same two sides meanwhile.

Three no longer fail at their seeds, though no fix was made for them. In 13001830, with history off, two devices deleted a copy that a third had yet to show, and it stayed parked there. [A later fix](stale-copy-outlives-deletion.md) fits that.
In 13005180, a file of a directory whose version was skipped showed for a moment in a `lost-…` directory. 11000503 was not traced.
