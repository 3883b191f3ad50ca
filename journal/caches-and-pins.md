# What a cache keeps

Use of the second release found seven faults around caches. Five had one cause: the cache knew only two kinds of content, needed and spare, and
ranked the spare by one LRU list. The rules are now in `rules/cache`, which takes values; `replica/trim.go` applies them.

## A pin holds a name

Pins were file ids. That follows moves, and ends when git saves by deleting and creating.

| Option | Why not |
|---|---|
| Paths only | A moved directory loses its pin, which the release promised to keep. |
| One id and one path, the path winning | vim moves `f` to `f~` and then makes `f`. Between the two the pin has followed to `f~`, and cannot tell that from a real move. |
| Every name that the file has had | Emacs's numbered backups would each be pinned for good. |
| **Up to four holds, each a name and what was last seen there** | Chosen. It pins a few backups needlessly, and a new file at a name that a pinned one left. Both err towards keeping. |

Names must not be on the disk in the clear, so the list is now sealed, and it moved out of `store/`, which users are told they may delete. It is
followed only when a version has a held id, or a name on a held path.

## History is not a second copy

A version that fewer than two others held was "needed", past or not. One 5 MB file, saved 80 times among three 20 MB caches, filled their 200 MB disks.
They now store 21, 27 and 28 MB.

The first idea was to let a cache drop any history without asking. That loses everything in the case that history exists for: two devices, one a
cache that holds all second copies, and the other stolen. The thief overwrites each file, every old version becomes history, and the cache is far over
its size. The second idea was to keep what the retention's guard keeps. But the guard has 2 GB of room, and two people who take turns at one file
make every version "protected". So a cache keeps a set that no number of saves can grow: `folder.UndoPoints`. It costs one thing that a device without a
cache has: the owner's last edit on the stolen laptop, if it stood for less than an hour and the cache is over its size.

## A scan is not work

LRU let one `grep -r` push out a project that had been written a minute before. The list is now segmented, with work on top, in at most four of the
cache's eighths. Promoting on any second opening would let a nightly backup promote everything that the list still remembers, so it takes a hit.
Two openings within two seconds count as one, as with `file` and then `cat`.

## The cost of being over the size

With a member off nothing can go, and each save surveyed the whole cache again: 250 ms of CPU at 100,000 files. The first plan was to remember a
lower bound of what could not go, and skip the survey. That would have dropped whatever *could* go, which is the newest work. Now a survey
chooses the excess by rank alone, and stops counting it. A save costs 5 ms over the size and under it.

## Room for the user's own saves

Second copies took the disk down to its margin. Adding the room to the margin was tried on paper: dropping a spare file then frees nothing that counts,
and a nearly full cache would empty itself. So only fetching sees the room, and spare content counts towards it.

## Forgotten flags

A start without `--cache-size` fetched the whole folder. The same start without `--history-days 365` expired eleven months of history, and `evict` on
a stopped home did so too. `service install` also dropped `--cache-size`. All three sizes are now the home's.
