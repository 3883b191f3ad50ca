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
