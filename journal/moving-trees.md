# Moving trees through the API

`put` and `get` run in a process of their own, with the user's files on one side and the device on the other. Figures
are from a shared 32-core machine at a load of 25 to 100, two devices on loopback, everything in tmpfs. They compare
options fairly with each other, and say little about a quiet machine.

## The stream is tar

A request for each file would pay a round trip and a commit 20,000 times, so a tree is one stream. The device could
have read the user's files itself, but then a service's permissions and working directory would decide what `put` can
see. A format of our own was not built: the standard library's tar needs no new parser, and lets `curl` and `tar` use
the same routes.

It has a price. Nanosecond times need a PAX header on every file, and reading headers takes 0.21 s of the one goroutine
that feeds an import of 20,000 files of 4 KiB. The import's commits, also in series, took 0.28 s in the same profile,
so a faster format alone would not shorten it. That import is saved in 0.46 s and synced in 0.70 to 1.09 s.

Files up to 256 KiB are read ahead by a pool, in no order but parents first. Larger ones are opened on demand. On the
way out they are stubs that the client fetches side by side. A small file that cannot be read becomes a stub too: its
own request then gives the error, and the rest of the tree still arrives. A tar stream has no other way to fail one entry.

## How many streams for large files

The device chunks one file on one core. Four files of 1 GiB, changing only `largeStreams`, three rounds, in seconds:

| Streams | To saved | From there to synced |
|---|---|---|
| 1 | 9.1, 5.6, 5.3 | 1.9, 1.6, 1.8 |
| 2 | 6.5, 3.7, 3.5 | 5.8, 3.7, 3.7 |
| 4 | 4.2, 2.2, 1.6 | 7.9, 5.3, 5.2 |

The guess was that four streams would reach synced much sooner. They did not: the totals are alike, about 7 s. A file
starts to travel only once it is whole, and the second device took it at about 0.8 GB/s, so one stream overlaps saving
with sending and four do not. Four stay, because the data is safe on this disk three times sooner, and because the
remaining limit is then outside this path.

## Writing out without folding two names into one

Guessing how a disk folds names cannot be right for every file system, so `get` does not guess. It creates each name
exclusively, and replaces only a name that was in the directory's listing, byte for byte, before it began. Any other
"exists" is a collision, and gets a number. The test stands in for such a disk by sending one name twice; no disk that
really folds was tried. All writes go through an `os.Root`, so a link from a peer leads nowhere.

## Listings

`ls -R --json` of 200,000 files took 2.5 s when the device built the answer whole and the command decoded and encoded
it again. Streamed and passed through, it takes 0.7 s; the plain form went from 1.9 s to 1.2 s.
