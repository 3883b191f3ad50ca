# The features against each other

Most faults of the second release lay where two features met. So each pair of twelve features was tried as a user would: about 60 short stories on real
processes, by the commands and the mount, and every sentence that was printed was held against the facts. Upgrades began from homes that 0.1.1 and 0.1.0 had written.

`ok` is one or two stories that ended well, and no more than that. A number is a fault below, and a letter something that was seen and left.
`i` and `l` were tried earlier, with [ignored files](ignored-is-a-fact.md) and with [locking](free-blocks.md), and those entries have their faults.

| | Pins | Ignore | Conflicts | Links | Undo | Locking | Leaving | Rejoining | Upgrading | Full disk | Offline |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Caches** | 10 | i | ok | 8 | 3, a | l, 7 | 5, 8 | b | ok | ok | 4, 6, 8, 9 |
| **Pins** | | 10 | ok | ok | ok | ok | ok | ok | ok | ok | ok |
| **Ignore rules** | | | i | i | i | i | i | i | i | i | i |
| **Conflicts** | | | | 1 | ok | ok | ok | ok | ok | ok | ok |
| **Hard links** | | | | | 2, c | ok | ok | ok | ok | ok | 8 |
| **Undo** | | | | | | ok | 5 | ok | ok | ok | 3 |
| **Locking** | | | | | | | l | l | l | l | ok |
| **Leaving** | | | | | | | | ok | ok | 11 | 5 |
| **Rejoining** | | | | | | | | | ok | ok | d |
| **Upgrading** | | | | | | | | | | ok | ok |
| **Full disk** | | | | | | | | | | | ok |

Paths inside the mount were tried with pins, links, restoring, a deleted directory and a lock, and were sound.

A second pass took each feature through the pages, in Chromium, and through an organisation with three hubs and an admin, by its console and commands. That was eleven longer stories.

| | Caches | Pins | Ignore | Conflicts | Links | Undo | Locking | Leaving | Rejoining | Upgrading | Full disk | Offline |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **The pages** | ok | e | 13, 14, f | 12 | 12 | ok | g | 14 | ok | ok | ok | ok |
| **Hubs and an admin** | 16 | ok | 15 | ok | ok | ok | 15 | ok | ok | o | ok | 16 |

`o` is left to the [outside check](outside-check.md), which upgrades hubs and admins. The pages met an upgrade from 0.1.0, with a member that was still old. Not tried: 0.1.0 with caches, pins, links, locking or a full disk, and more than two features
at a time, but by chance.

## What was found

| | What the user was told | What was so | Fix |
|---|---|---|---|
| 1 | `put`: "synced" | **The edit was dropped.** `get` writes two names of one file as two files. In one batch, the untouched name was weighed against the folder as it was before the edited one, and written over it. The next `put` called the edit untouched. | A batch ends after a linked file (872d1d4). |
| 2 | "Restored d: synced" | Every name whose file lived on elsewhere was missing. After `cp -al`, that was all of them. | Dropped names are given back (872d1d4). |
| 3 | "Undid 6 changes", "Restored d" | On a cache with no holder in reach, the thief's bytes still showed. With no holder at all, the dry run promised them, and the undo ended with "save it again" and named nothing. | A plan asks what is in reach, and reports the rest (f8b1596). |
| 4 | "Safe to close the lid" | A cache took one online holder for both copies, so the other could be silent for months. | Copies are counted up to two (f8b1596). |
| 5 | `leave`: no warning | All other copies were on an offline device. Or an undo was still waiting for a member, and the thief's edit from there stayed. | Two warnings (f8b1596, 872d1d4). |
| 6 | "Everything is synced" | A file that was not here had one copy, and `status` said so. | `sync` then gives the verdict (872d1d4). |
| 7 | "Still damaged" | The cache had dropped the file, and its index had been rebuilt. | What was synced is only absent (f8b1596). |
| 8 | "It has the content of 2 of its 5 files"; "0 copies" | It had one: names were counted against versions. And a rename of an absent file was counted in place of its content. | No such subtraction (f8b1596), and the content's holders (5fed047). |
| 9 | "Unchanged files get no new version" | Repeating a `put` saved and sent again all that the cache had dropped. | Equal bytes with two copies are kept (5fed047). |
| 10 | "Pinned, kept on this device" | Nothing was pinned for an ignored path, so it went after `unignore`. Nor for a symbolic link's target. | The name is pinned, and a link refused (f8b1596). |
| 11 | A wait ends after 30 s without progress | `sync` and `leave` waited without end for a full peer, whose retries counted as progress. | They no longer count (5fed047). |
| 12 | "Resolved" | **Another name was changed.** The page found a conflict by its version, which all the names of a linked file share. "Use the copy" of `g` replaced `f`. | The form carries the name. |
| 13 | "2 found" | One ignored file, in a directory that another device had deleted, and so was both present and gone. Nothing marked it as ignored. | A directory is searched once, and the row is marked. |
| 14 | "No rule covers 3 ignored files any more", and to run `unignore` | The rules covered them. The device had left, and could not read its folder. | No comparison while the rules are unknown. |
| 15 | To an admin, no warning of files on no other device | It had ignored files. Or it had saved a file in the last seconds before it was locked, which no hub had heard. | The eviction says what the count leaves out. |
| 16 | To an admin, "files would have a single copy" | The member that stayed was a cache, and a file had none. | The warning says so. |

Six of the first eleven (3, 4 and 6 to 9) are one mistake: code written when every device had all content. Upgrading was the first suspect, and showed no fault.

## Decisions

**An undo whose content is out of reach** could write its versions anyway, and let them take effect when a holder returns. That is what it did, and it is right in the end. But
meanwhile it has to say "undone, though you cannot see it", and each repeat writes them all again. Fetching everything first, as the restore of one file does, fails where the folder
is larger than the disk. So it passes over such files and fails. The undo of an evicted device repeats by itself as members connect, which finishes it.

**Finding dropped names** reads all of history, in steps, at each restore of a directory. A row for each name would be quicker, but is a new index format for a rare command.
Git renames each object by a link and an unlink, so the first attempt would have restored its temporary names. A name that goes within a second of the file's second name is left out.

**Telling the hubs of ignored files and caches** would let 15 and 16 name facts. But a device's condition is a fixed array that hubs of 0.1.1 also read and pass on, and they would refuse a longer one. Adding the ignored files to its
count would list every programmer as at risk for good. So the sentences were made true, and the facts are **open** until the hubs' protocol has a new version.
A later reading of every sentence found one more that was false: the console listed "None" under "With files on no other device", and `admin devices --unsynced` promised the same list.
Both now say what they leave out, as do offboarding and the eviction of a list.

## Seen and left

| | |
|---|---|
| a | An undo on a cache that repeats before its first versions are synced writes them twice. They show as one file. And "Nothing is left to undo" can only speak for the history that the device has: a purged deletion leaves no name. It now says so. The first is fixed: it waits for the versions that it has written. |
| b | A cache that was evicted, and joins again, loses an unsent rename of a file whose content it lacks. The file keeps its old name. [Fixed](file-identity.md#links-of-a-returning-device). |
| c | `history PATH` and the page of deleted files do not list a dropped name. `history --purge DIR` misses a linked file whose first name is outside, and says "0 versions". [Fixed](file-identity.md#history-under-a-further-name). |
| d | Between joining again and meeting a member, `export` gives none of the old files, and fails saying so. They return with the first meeting. Fixed: `export` brings them back in memory. |
| e | A pinned directory is marked "pinned" while its files have yet to arrive. The page says above it how many. Fixed: it is "awaited" until then. |
| f | While an ignored file has the name of a deleted synced one, the page lists that as deleted, but its history shows only the ignored file. Fixed: the synced versions follow, and can be restored. |
| g | A list of files that is open in the browser stays there after a lock, until the next click. Fixed: each page asks every two seconds whether the device is unlocked. |
| | An upgrade from 0.1.1 checks no room, and needs none: 20,000 files opened with no byte free, also after a kill, and the unsynced one reached a peer. `TestAHomeOfFormat2UpgradesOnAFullDisk` keeps that so for four homes. |
| | Under `--upload-limit 300KB`, frames of over a megabyte made `put --timeout 3s` give up in the middle of a transfer. |
| | After `rm -r x/x` and then `rm x`, the peer wrote the empty `x` again in 5 to 11% of the runs of one seed of `TestTwoSidesActAsOneDirectory`. Fixed. To save work, a bulk deletion was left out of the order of changes when nothing was pending. So `rm x` did not follow it, overtook it on the urgent lane, and the peer revived `x` for its child. With that exception gone, 90 runs of 90 pass. |
