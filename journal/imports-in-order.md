# The order of an import

## The problem

Changes that belong together show elsewhere in the order in which they were made, but the files of an import had none. Small files go first, so a ref reached the other devices long before a large object.
If the importer was lost then, a `put` over a sound repository had left a broken one.

## Options

| | Why not |
|---|---|
| Each file follows the one before, as one program's saves do. | The order is a disk's or an archive's, so `HEAD` and `packed-refs` come before the objects as often as not. One file that does not fit on the peer would keep all later ones from being synced, and none would be listed before its content. |
| The same, inside a repository only. | The order is still the wrong one. |
| The client sends the refs last. | A `tar` stream through the API has no such client. |
| **The device holds back the files that rest on others, and has them follow those.** | Chosen. |

So this departs from "one command is one program". A program's order says something, and that of a copy of a tree at rest does not. Only git's refs and a database's `-wal` are known to rest on others, and they are told by their paths.
The files of a working tree still arrive in any order.

The objects are followed by way of headers that each name 512, so a ref names four at most. An import that is repeated follows the objects that it found already there. `put` sends large files by parallel calls,
and now keeps those that matter in the call that has the refs. A new object is not listed before its content. At first the folder was asked what is an object, which missed one whose directory was made in the same batch.

## Cost

`BenchmarkImport/20000x4KiB` has no repository. Six runs of each, in turn on three cores of a busy machine, gave medians of 788 ms before and 808 ms after, with ranges of 728 to 862 and 777 to 874. User time rose by 1%.
A first version gave each draft a set of what it follows, and allocated 5% more. An import of a repository has not been timed.
