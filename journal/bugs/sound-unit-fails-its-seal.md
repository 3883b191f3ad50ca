# Units differed from their seals

**Found** by a model that compared every unit with its seal after each change, in `TestMarkersAndMovesAmongPartitions`. A sound side that fails its seal loses its name in a conflict.

| Schedules | Cause | Fix |
|---|---|---|
| 21, 119 | A nested unit kept its sum while versions with the outer one's stamp changed it. Once it was moved out, each later seal was wrong. | Sums are forgotten where heads change, for every unit around them but the one whose stamp they have. |
| 15, 177 | A founding showed without files of its basis, which were parked beside another fork. | Plain versions that the seal needs show with it. |
| 55, 270 | One call wrote versions into a unit both with its stamp and without: a refill, an undo, or the naming of a nested conflict copy. The seal counted only the first. | Such a change has no sum. |
| 365, 446 | Parts of a move into one unit were parked as late in another, since they followed a late change there. | A version whose own unit is elsewhere is not parked so. |
| By reading | A look at a renamed file replaced the version with its old name. | That is a change. |

Schedule 1366, one of 500 later ones, was [a true loss](new-unit-deleted-around-changed-repository.md).

**Test.** `folder.Check` compares every unit that has a sum, so all simulations do. `TestWorkApartLeavesWholeSides` then fails without the third fix.
