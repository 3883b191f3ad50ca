# Ignored files

Files are no longer sent when their rule goes: see [being ignored is a fact](ignored-is-a-fact.md). What is said here of publishing is the earlier design.

A build tree floods every device: one `npm ci` of 9,027 files sent 32 MB to a peer, and each later one does it again and
fills history. Ignored files must work like any other, stay encrypted and survive a power cut, with nothing of them sent.

## Where they live

| Option | For | Against |
|---|---|---|
| A private chain in the shared replica | One tree, so a rename is one step. | Reports, pushes, pulls, checkpoints, rewrapping and "unsynced" would each have to leave it out. A shared version must never name a private dot, yet it names its directory and what it replaces. Any slip is a leak. `store/` could no longer be deleted and refilled. |
| **A second replica with no peers** | No session can reach it, so nothing leaks by a slip in the core. Durability, collection, scrubbing and `verify` come with it. | Two trees must show as one, and a move between them is a copy. |

Only the second was built. The first was turned down on reading the code, and has no figures. The shared replica gained
one field, the count that `evict` shows.

The second replica has keys of its own, sealed under the device's. No other device ever has a wrap, so an eviction leaves nothing
to rewrap. At first a new join only sealed those keys again, to spare it an attic. That was wrong: whoever had copied the stolen home could
open every later ignored file. It now founds a new circle of one, which costs an envelope for each file and copies no content.

## Two trees as one

The private tree has real paths, with a *mirror* of each shared directory above its files.

- Paths alone were the first idea, and are what git does. But a peer that renames a project would leave `node_modules`
  behind without its rules, and it would all be sent.
- Hanging private files from shared directories' ids follows renames for free, but has nowhere to show them once the
  directory is deleted, or the store is empty.

So a mirror has both a path and the id. It even takes that id as its own, and a directory keeps its id when it is published,
so the mount's inodes and working directories survive either.

A file that changes sides is sealed anew, not copied chunk by chunk. A small edit leaves the old bytes in its chunk, and a
secret that was cut from a file before it was published must not go with it.

Two tests run random changes: one against a plain directory, and one with a peer reshaping the folder under ignored files.
A third runs on the mount. With repeated runs of the other tests, they found three faults:

| Fault | Cause |
|---|---|
| Two mirrors set each other aside for ever. | After directories swapped names, both stood for the same one. They now merge, and a mirror's whole new path is put right first, so it is never moved twice. |
| Ignored files vanished from listings. | Their directory was deleted, and came back elsewhere by a concurrent move. Nothing watched that place. Such mirrors are now checked at each change. |
| A directory took another's mode. | It was renamed over an empty shared one, which stayed. |

## Rules that could have gone the other way

- **Publishing waits two seconds**, and longer while ignored files are being deleted. Editors move the rules away to save
  them, and `rm -r` may start with them.
- **Rules that cannot be read match everything.** A file can be sent later, and never taken back.
- **A synced file that a program moves aside keeps its path synced for ten seconds.** Otherwise saving it in vim would
  delete it on every other device. Deleting it does not, since that is how a user stops syncing a file.
- **The synced file wins a shared name.** If the ignored one did, this device would hide a version that it is counted a copy of.
- **A write succeeds unless a level was asked for.** Failing every `put` and `rm` would not be working normally, and
  answering "synced" would be false.

## Rules that come after their files

A tar stream has no order, and the API shared each file as it came. So a secret that stood before its `.lockboxignore` was sent.

| Option | Why not |
|---|---|
| Take the file back when the rules come | It has been sent. |
| Put all of it on the private side, and publish at the end | Each file is sealed twice, and every user gets a store of ignored files. |
| Seal each file, and hold the commits in memory | Memory grows with the stream. |
| Spool the raw stream | A large file takes room twice. |
| **Spool the small files, and seal the large ones in place** | Chosen. Chunks that no version names reach no peer. |

At first every small file was spooled, so a stream of them took room twice: 158 MB of chunks for 20,000 files of 4 KiB, which filled the disk of a
test that had always had room. After its first 8 MiB the spool now seals in place all but the tiniest. That is done one file at a time, and was not timed.

A stream that is cut short now saves nothing, as the rules may be in the part that is missing. `put` reads a directory before it sends any of it,
so it promises the order and skips the spool. Two more of the kind were found by asking what else could keep rules from going first: rules that
are a hard link to a later-saved `.gitignore`, and rules that `put` cannot read, whose directory it used to send regardless.

The mount is the case that remains. `cp -r` closes each file before it names the next, and any of them may be the last. Holding every new file back until
its writer has gone quiet would add that wait to each save, and still fail for a copy that pauses.

## The library

500 random files of one to four patterns, each tried on 74 paths and their parents, against `git check-ignore`:

| Library | Files on which it differs from git |
|---|---|
| `git-pkgs/gitignore` 1.4.0 | 0 |
| `go-git` 5.19.5 | 113 |
| `sabhiram/go-gitignore` | 129 |

The patterns lean on corners such as `**`, `[!a]` and `[[:alpha:]]`, so everyday files would differ less.

## Speed

`npm ci` of eslint, webpack, express, jest and typescript from a warm cache: 446 packages, 9,027 files and 91 MB. The goal is
1.5 times the bare disk. The machine had 32 cores and a load of 40 to 280, so only figures in one row compare.

| Seconds, medians | Bare disk | Ignored | Ignored, not compressed | Synced |
|---|---|---|---|---|
| Five runs, with a peer | 8.8 | 13.4 | | 16.6 |
| Four runs, alone | 10.7 | 14.8 | 13.4 | |
| Five runs, with a peer, later | 10.6 | | 13.6 | 29.1 |

The guess was that signing versions which nobody checks would be the waste. In a profile it was 7% of the time spent
answering the kernel. Compression was 22%, replies 22%, and finding the side 15%. So what programs write to ignored files
is no longer compressed (0b1b126), and this tree takes 103 MB of the home in place of 42. The gain is about a tenth,
which is within this machine's noise, so the profile is the better evidence. The signatures stayed, and the core with them.

A folder with no rules skips the choice of a side. It takes the replica's lock up to four more times for a save, and each
could wait behind an import.

## Simulating the folder

The simulator calls the replica directly, in one goroutine, so nothing in `files` was ever under its faults. It cannot call `files`: a move between
the two sides waits for an fsync, an import starts goroutines, and a read waits for a peer, all by blocking.

| Option | Verdict |
|---|---|
| Make `files` a state machine | Each call would become a set of steps, and the mount and the API would need the blocking form on top again. |
| Random calls on real devices | Two such tests existed. They cannot cut the power inside a call, and a seed does not repeat. |
| **One goroutine for each call, in a `testing/synctest` bubble** | Chosen: `test/foldersim`. The bubble says when the call is at rest, and the seed then picks a job or a power cut. Time is fake. |

The bubble needs a `testing.T`, so this is a test and no part of `lockbox-lab sim`. It does not count a wait for a mutex as rest, so a device has one call at a time, and
publishing is one of the calls. Races between calls stay with `TestWritesSurviveBeingPublished`.

The model is a map from paths to saves. Each call must do to a device's listing what it does to the map. A save that the rules have always matched may show on no
other device, one that was durable may not be lost, and in the end all show the same. Its first 2,000 schedules, of 150 steps each, found six faults that the older tests had not:

| Fault | Cause | Now |
|---|---|---|
| **After a power cut, ignored files were sent.** | The two sides commit apart. The files had reached the disk, and the rules saved just before them had not. | Rules are first used once they are durable: one wait for each change of rules. |
| **An ignored file was overwritten by a save at another path.** | Its directory had been deleted, and set aside for a shared file. A save revived the directory, so the mirror went back, just in time to be saved over. | What is set aside becomes a plain directory. |
| Ignored files were missing from listings, or showed under `lost-ID` with another directory's. | A private directory had a shared one's id, but a crash had taken its attribute or its place. | The id alone makes it follow. One with no place is never published. |
| A user moved what was left of a deleted directory, and it jumped back. | It still mirrored the directory, which a later save revived. | The move revives the directory at the new name. To an ignored name it gives `EXDEV`, and `mv` copies. |
| A rename inside such a directory was made, and reported as failed. | It tried to publish under a parent that was gone. | It does not. |
| Files that no rule matched stayed ignored until the next start. | Nothing looked again when their directory came back. | It does. |

A save that a power cut has torn is listed for a second after the start, without its bytes, so the model waits that long. It does not compare listings that have conflict copies or
other made-up names, nor if an edit that was waiting for its content shows during the call. The other checks hold then too. With the same seed, five runs of a failing schedule failed alike, but keys and made-up names are still random.
