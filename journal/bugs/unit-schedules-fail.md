# Some schedules of units with a depot fail

**Found by** a model, with `TestUnitsWithADepot`. At 6e97117b, 29 of 10,000 schedules failed, from seed 7000001. Four of those passed at f927327d.

| Schedules | Fixed |
|---|---|
| 10 | [A side that only deleted](side-that-only-deleted-yields.md) |
| 3 | [A header that `recover` skipped](recover-skips-header-of-deposited-content.md) |
| 3 | [A move that overtook a founding](move-overtakes-units-founding.md) |
| 2 | [A rename that showed too soon](rename-shows-unit-before-its-founding.md) |
| 1 each | [A save in the wrong side](save-enters-empty-unit-of-same-name.md), [a copy's name](unit-merges-with-copy-of-its-name.md), and [a copy with only an index](look-gives-deleted-side-a-copy.md) |

## Open

These fail at the commit that added this page, and did so at 78fee653.

    go test ./test/foldersim -run UnitsWithADepot -args -seeds 1 -shown -seed SEED -without MASK

| Seed | Mask | What happens |
|---|---|---|
| 7000836 | 986187 | A directory that a rename makes a unit shows in part, until the rest comes. Its first name came as a stub, so it has none to stay under. It would have to be hidden, but the chores delete what is hidden. |
| 7007255 | 16636043 | The same, and meanwhile it merges with a unit of that name. |
| 7001999 | 16708573 | One device puts a marked unit in the trash and makes it again, while another moves it. Two spare copies have one file each. Not traced. |
| 7004073 | 14345613 | After two restores and a conflict in a restored copy, a third restore refuses with `beyond-history`, though history is whole. Not traced. |
| 8101065 | 16768406 | One device moves a marked unit, and another puts it in the trash. That one then saves in the moved directory before its refill. After a turn, a third device neither shows nor lists that work. Not traced. |
| 8101346 | 16769544 | With history off and a damaged depot, two looks in a conflict leave an `index (conflict from …)`. Not traced. |
| 8300478 | 203505 | One device moves a marked unit, and another deletes it and then saves in the moved directory. The mover shows that save along with the old files. Not traced. |
| 8300049 | 16775683 | A device makes a repository where one had been deleted. An undo of that succeeds, and brings back the deleted one. Not traced. |
| 8300809 | 16756583 | The same, but only an index comes back. |

`TestMarkersAndMovesAmongPartitions` fails at seed 8200219, where a repository differs from its seal. Not traced.

At 7c7dcb36, 4 of 10,000 fresh schedules from 9000001 fail: 9000494, 9001622, 9003658 and 9007298. None is traced.
