# One budget for the memory of open files

An editor keeps up to 8 MiB of changed pages, and a reader 4 MiB of chunks. Nothing bounded their number, and appending to 3,000 open files took 2 GB.

| Option | Why not |
|---|---|
| A smaller limit for each file | One large copy needs its 4 MiB to seal in parallel. |
| Over the budget, the writer stores its own pages | Idle files would keep the budget, and a busy one would seal a leaf for each write. |
| **Over the budget, the largest holders store theirs** | Chosen, and the only one built. It frees a quarter at a time, so the sort is rare. |

| Peak resident size | Before | With a budget of 96 MiB | And with the drafts' buffers reused |
|---|---|---|---|
| Appending 1.1 MB to each of 3,000 files | 2 GB | 247 MiB | Not run: appends have no drafts |
| Writing 1.4 MB backwards into each of 500 | Not run | 421 MiB | 217 MiB |

The second row was a surprise, since only 123 MB was live. Each draft made 4 MiB of garbage, and read its file through a cache that was not counted.
