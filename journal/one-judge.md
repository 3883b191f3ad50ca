# One record and one judge

## The problem

The lab and the outside check each had a record and a judge of the same promises. Records that were doctored in a later
review showed that the lab's found nothing wrong with any of these:

| Doctored to hold | Why it passed |
|---|---|
| A stale read; another file's bytes, written 15 s later | A read had only to be in the set of all contents of the run. |
| A daemon's crash | It was counted as an error, and errors failed no check. |
| A restored device sending a wrap for the evicted key | An old disk lifted every ban until the device chose to hear again. |
| A save lost, with a kill 135 s later | Any later kill excused it. |
| A synced save lost, with its holders emptied 80 s apart | Two losses excused it, however long the circle had to copy it again. |
| A thief's save getting in, with a device emptied later | Any later loss excused it. |

The last four are one mistake: an excuse with no time in it. The tests had a record for each check that must fail, and none
that tried an excuse's edge. The lab also took the product's list of the versions that a save replaced, so a save that
dropped an unseen edit, and said so, passed.

## The choice

Either record could have become the shared one. Only one way was built.

The lab's is tied to a plan: an event is an operation's number, and reach is a function of the workload. The outside check
decides its faults as it goes, and could have written such a record only by inventing a plan afterwards. The outside check's
record states everything outright, so a plan can be written into it: the lab is a setup and one round. That is now
`test/trace`. The lab's shards still write events as they go, since a machine may be destroyed in mid-run, and
`test/lab/check` puts those together and measures the waits. It has no rule left.

What had to become general:

- **Machines, not keys.** In the outside check a rejoin always had a new key, and in the lab it has the old one. Standing is now a machine's, at a time.
- **Holders.** The outside check relied on a round destroying one copy at most, with a flag for the event that does not. The lab
  knows each save's holders. The one rule follows the holders through losses and new copies. If they are not on record, it tries the writer with each peer.
- **Contents, not paths.** The outside check never moves a file that another device is editing, so it could follow path and content
  together. Survival now goes by content alone. What may not come back still goes by both.
- **The lab's deletions and moves are conditional** on the version that was read, and start again if it has changed. They had removed
  whatever was there, which is why the product's word had been needed. `unlink` has no condition, so through the mount they are marked blind,
  with a wider excuse. That is a gap in the lab's `--mount` runs. The outside check never marks one so.

The lab gained the outside check's rules on stale answers, needless errors and what comes back. The outside check gained
the rule on a file's only writer, and thieves are judged in the round of their eviction too.

## What went wrong on the way

The stricter rules raised two alarms on `corners.json`. Both were untruths in the record, and no rule was loosened.

- A thief on an old disk gave old files "with every member in reach". The lab keeps a thief from hearing the members, and had not recorded that.
- A thief's accomplice said that setup files were missing. It had been held, and had unmounted, and the lab was reading the bare directory.

A doctored record found a hole in the new rule on holders: with a circle of two, it never tried the moment at which the first
emptied holder came back. And the first draft never ended when asked whether a setup file lasts, as no audit follows the lab's setup.

## Left

- The record does not say which hubs keep a circle. A restored device must ask first only if all hubs but one had the eviction and were in reach.
- Staleness is judged for each path, not across a move.
- Disks are taken to have room for a new copy. Neither check fills one.
- The lab finds a save's version, its keys and the wraps on a disk by looking inside the product. Those feed `sealed`, `rewrapped` and the waits, and never `kept` or `same`.

## What it found

Eight outside runs of six or seven rounds passed, with 18,069 changes. So did `corners.json` on seeds 7, 11, 12, 13, 14 and 16. Two things did not.

- **Synced without its past**, on seed 15, in format 1. A device came back on an old disk, and had taken its peer's newest save, but
  not the two before it, when that peer was emptied a second later. The setup version of the file came back as a conflict copy, and two files
  ended in `lost-…` directories. Nothing that was owed was lost. The rules were left as they are: a version should count as synced only with its past.
- **A rejoin that took 20 s**, in four runs at once, and probably in three more, on a machine whose load average was near 300. It overlapped the
  scene's next eviction, and the run went astray. It did not recur in six runs, and is not explained.
