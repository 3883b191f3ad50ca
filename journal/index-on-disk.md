# The index on disk

## The problem

The first design read every envelope at start and kept every version in memory: 740 MiB and 5.2 s for a million files.

## Options

| Store | For | Against |
|---|---|---|
| bbolt | Small, well kept | It maps a real file, so the simulator's disk cannot tear its writes. Pages are in the clear, and keys must sort, so names would show. |
| Pebble | Takes a file system interface | Starts goroutines of its own, which breaks replay from a seed. It has a write-ahead log, and so a second fsync, and needs tens of MiB. |
| SQLite | Well kept | Needs cgo or a large translation, and sealing needs a layer of our own all the same. |
| Sorted runs of our own | Sealed blocks, any disk, no log, no goroutine | It is code to keep. |

The last was chosen on these grounds alone. The others were not built or timed.

It can be small because it is only a cache. The segments are the log, so the index needs no recovery: it is saved whole now and then,
with the number of the first segment to replay, and a damaged one is thrown away. A save costs no write to it.

Directories stay in memory, since cycles and merged twins need the whole graph. Memory so grows with directories, not files.

## The price

Owning a storage engine cost one serious bug: `Get` trusted its Bloom filter, and returned a neighbour's value on a false positive. It
showed in the simulator as unrelated faults of the model, and a test against a plain map found it in minutes. That test should have come first.

A start no longer reads the segments, so it no longer finds their damage. The simulator noticed. A start after a crash now checks them in
the background, and the hourly scrub takes one at a time.
