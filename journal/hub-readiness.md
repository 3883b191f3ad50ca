# A hub that says when it cannot work

**Problem.** Four scripts showed a hub that passed for ready while it could not store a record, accept a connection or give its pieces. Each cost an eviction or a share, or hung a command.
Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

## A hung disk

| Option | Verdict |
|---|---|
| The device moves when `Stored` is late | It helps only new devices, and tells the operator nothing. Every attach awaits `Stored`, so a storm would double its own connections. |
| The hub stops its heartbeats, or exits | The only hub in reach would stop passing on evictions, which it can do from memory. |
| The hub times its writes, and lets its lease lapse | Chosen. Devices of 0.3.0 already watch and move on a lapsed lease, and stay if nothing is better. |

The lease names the hub itself, so that it also lapses with two hubs. A lease alone would have devices drift back every few seconds, since the others still hear this hub. So it counts as full too.
The limit is 7.5 s, which is what a silent hub gets. The risk is a storm in which every hub's commits take that long: all would then turn devices away until their disks caught up. That was not measured.

## Pieces

Waiting for the others' offers has no end that the emptied hub can see, and a message for "my sweep is over" would need every peer upgraded. So the hub asks, with `ComparePieces`, which 0.3.0 answers.
It asks even if it knows of no policy, since the register may arrive after the logs. A share with one piece left does not count as owed, or one lost share would keep `/healthz` failing for good.

## Descriptors

Relayed streams were in no count, and watchers and pipes each in only some. With 256 files, a tenth is less than the hub's own files and a few admins need, hence the floor of 64.
This may be why a hub ran out of files in [the run of three regions](three-regions.md). That run was not repeated.
