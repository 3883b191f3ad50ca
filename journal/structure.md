# How the four faults of structure stand

A reading of 0.2.1 named four faults. The changes of model passed through all of them, and mended one. Counts leave out tests.

| Fault | 0.2.1 | 0.3.0 | Verdict |
|---|---|---|---|
| `replica` is one type in pieces | 12,841 lines, and 98 methods | 16,890 lines, and 217 methods on `Replica` | Worse. The rules of catching up and of the cache are now `rules/catchup` and `rules/cache`, which do not import it. The attic is still inside, and the depot's sessions have joined it. |
| Three more types know everything | `files.Folder` had 109 methods, `ignored.Store` 96, `folder.Plan` 79 | 116, 71 and 91 | Only the second shrank. The view is no package of its own. |
| `shell/` holds two programs | 16,000 of 38,000 lines were the hub's and the admin's | `fleet/` has those and the depot, in 21,900 lines. `shell/` has 31,000. | Mended |
| Compressed is not simple | 991 lines passed 120 columns | 1,216 | More lines, though a smaller share of the code |

The first two rows' figures for 0.2.1 are from that reading, and were not counted again in today's way.

The one fault that was mended needed only a move. The others need types to be split, and each time a known loss in the same code came first.

## What 0.4.0 added and deleted

Outside tests, the round added 30,000 lines under `internal` and deleted 4,600. It was to prefer deleting a mechanism to adding a case, and on the whole it did not.

| Lines | 0.3.1 | 0.4.0 | Chiefly |
|---|---|---|---|
| `rules` | 46,600 | 53,800 | The depot at real sizes, and rescue |
| `replica` | 20,600 | 25,700 | Parts, drafts, the stand-in and inventories |
| `shell` | 33,800 | 38,600 | QUIC to depots, standbys and sleep |
| `fleet` | 29,800 | 33,600 | Trunks, the budget and rescue at the keepers |
| `front` | 40,100 | 43,800 | The commands and pages for all of those |
| `storage` | 8,700 | 9,300 | One path for chunks |

- **Added, as packages that take values and return decisions:** `rules/standby`, `rules/inventory`, `rules/stakes`, `rules/progress`, `fleet/budget` and `storage/chunks`.
- **Deleted:** five writers and four walks of chunks, the forecast of "deposited", the separate path for late undos, history's reprieves, and the hubs' and admins' branches for 0.2.1.
- **`Replica` grew from 273 methods to 371,** against the plan. The rules of parts, drafts and inventories are in packages, but each needed steps that take the lock and touch the store, and those went where the lock is.
- Of the mechanical moves that were proposed, none was in the way of the work, and none was made.
