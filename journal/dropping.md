# Dropping a copy

A laptop with a small disk has to let go of files, and no file may fall below two copies because of it.

## The rule, and what was tried against it

A device first stops vouching for a copy (the fence), then asks its peers, and drops the copy on two yeses. A peer says
yes only after reading its copy back, and only if it is not itself dropping it. The answers live in the flow, so an
eviction or a broken link voids them with no extra rule.

Three cheaper rules are kept as mutants in `test/mutate/caches.go`. Each was run on the scene `three-caches`:

| Rule | Saves | First failure |
|---|---|---|
| Ask, but go on vouching meanwhile | two changes to the report for each refusal | seed 2 |
| Go by the peers' last reports | a round trip, and the peers' reading | seed 12 |
| One yes | the need for a third device | seed 2 |

The rule as built passed 1,500 schedules of each of the two scenes, with 64,214 drops and 3,045 false yeses from liars.

The check could not simply look for the chunks. A dropped file stays on the disk until the next collection, so two devices
that drop at the same instant each still find the other's bytes. It leaves out a device that has dropped the version in its current run.

Two devices that fence one file together both hear no. Each then waits a random time, which doubles with each refusal.

## What counts as used

An exact order of use would need a time for each file, saved after every read. The cache keeps sixteen sets of versions
instead, and starts a new one when an eighth of its size has been opened. Sets were already in the snapshot, and no clock
is read. What was never opened here goes first, oldest modification first, and history before that.

Sizes are the files' own, counted once for each content. That overstates compressed files and edits that share chunks, so
the cache errs towards being small. The alternative, walking every tree of chunks at each look, was not built.

History goes through the fence too. Dropping it freely would be simpler, but a cache may hold the only version from before a thief's edit.

## What went wrong on the way

- **A new device took everything for a second copy.** Until the second member had reported, each file seemed to have one
  holder. A 12 MiB cache fetched well past its size from a 40 MiB folder, and a 50 MB disk filled up. Waiting for the end of the start was the first
  guess, and was not enough. A cache now waits up to 3.5 s for every member's report. It also declines pushed files that the sender calls synced.
- **A film larger than the disk could not be read.** An open file's chunks were all safe from collection. Now only those
  that are asked for and unread are. Keeping the last 192 instead was 15 MB a reader, and the day's test still ran out of space.
- **Packs were too large for the disk.** Freeing part of a 64 MB pack takes room for the rest. A pack is now a
  thirty-second of the disk at most, which the margin covers.
- **An edit of an absent file was on nobody's disk.** Its author has the new chunks and the holders have the old ones. Chunks
  were asked only of members that had a whole version, so it would never have been synced. A version that nobody has whole is now fetched
  from its author, and by its author from anybody. Saving all of a file shares nothing with an old one that is not here, so it needs no peer.
- **An edit waited for ever to be shown.** An edit shows once its content is here or on two members, and the second was checked
  only as reports came. A cache that got the reports first, and then declined the content, kept the old file. One schedule in 2,500 found it.
- **Large fetches could fill the disk with their halves**, since each checked for room alone. Each now reserves its own.

- **A writer outran the dropping.** The day's test failed in 5 runs of 70 with a full disk. A trace of the free space showed the cache four times over its
  size for half a second with nothing leaving, and then two photos of 2.5 MB took what readers had left of the margin. A larger margin would only move the
  limit: copying 60 MB to a 40 MB disk failed outright. Writers now wait at half the margin while a drop, a collection or a handover is under way.
  A drop that was called off because its file had been opened also counted as a refusal, and stopped all drops for up to 4 s. It no longer does.

The edit and the halves were found by reading the code, and the first three faults by tests on real processes or while making those pass.
