# What a device keeps, and for how long

## The problem

[The sweep of 0.2.0](firm.md#the-sweeps) failed 35 of 350,000 schedules with three messages: a device had let go of a file's last whole version, a cache stayed over its size,
or a version that nothing replaced did not show. The outside check had three more failures of the same family. Eleven seeds were traced, and they had four causes.

| Seeds | Cause | Now |
|---|---|---|
| 102149700, 102168282, 102168483 | The last whole version was chosen only at the instant that it was retired. One that came back after an erasure, or whose successor was lost later, expired like any other. | Expiry and purges look at the file as it is, and spare the newest whole version under each absent edit. |
| 102089213, 102142213, 102161611, 102029627, 102228530 | The device that failed was innocent. Another had pinned the file, and a replaced version, sorted after its successor, took the pin off that. So that device offered the file for dropping, was stopped by the pin itself, and vouched for it again, five times a second for good. The others never got their two yeses. | A replaced version has its file looked at, and says nothing itself. A drop that a pin stops corrects the set of pinned versions. |
| 102081190, 102329466 | A crash took a save's chunks and left its header. The author sent both again, and left before it had reported. A known header was ignored, so nobody looked at the disk again. | A known header whose content is wanted has that checked. |
| 102524835 | The header of a dead version came without the one that had replaced it. | It is the synced save that [waits for good](firm.md#changes-that-follow-a-lost-save). |

Each of these was suspected or reported from outside, and then failed a test in `replica/keeping_test.go`:

| Fault | Now |
|---|---|
| A rebuild forgot a last whole version of over 2,048 chunks. | It is chosen once the walk has ended, and nothing expires while it is being walked. |
| A checkpoint that came during another's install had its removals made at once, and a file was missing. | An install removes only what was doomed when it began. |
| A file had one place for its last whole version, and a deleted conflict copy took it. The file then read as that copy. | `folder.StandIns` follows what replaced each version, so each side has its own. |
| On a full disk the sweep comes before the index is saved, and the save then waited 250 ms. A kill brought purged history back as damage. | The index is saved before the collection ends. |
| `verify` gave up while a member in reach had yet to report. It also failed on erased history in the seconds before that is let go. | It pings the members first. Old versions that were known to be lost, and that every member says it lacks, are left out. |

The fault of `verify` would explain outside seeds 1018 and 2044, and that of the conflict copy seed 2004. That is inferred: those runs cannot be replayed.

## Deciding by events, or by looking

| Option | Verdict |
|---|---|
| Add the missing events: a past version becomes whole, a current one is lost | It is the design that had just failed. An erasure would also scan the history of every file in one hold. |
| Keep no set, and scan a file's history whenever it is asked | A lookup could read thousands of rows. And it would *serve* an older version after damage to one that programs had already read. |
| **Serve by events, and keep by looking** | Chosen. A missed event now costs an error while offline, and no bytes. Expiry reads the heads of each whole version that is due, and more only if one is absent. |

## When both holders of a synced save are lost

A third device has the version before. The file stays listed, and cannot be read.

| Option | Verdict |
|---|---|
| The survivor writes its version again, in place of the lost one | No. Programs would read old bytes with no error, after a write that was called synced. "No member has it" is also a guess: a backup or a removed laptop may yet bring the save back, and it would arrive as history. |
| It writes it beside the lost one, as a conflict copy | Honest, but the file still fails until someone acts, and each survivor would write one. Not built. |
| **Keep the earlier version for as long as it takes, and say how to restore it** | Chosen. A cache now keeps it too, unless two others do. `status` suggests `lockbox restore PATH`. |

## Afterwards

Of 8,106 fresh schedules, two failed, and both were faults of a check.

- In seed 6002863 a device had deleted the file, and its history had expired a month later. Only then did an edit made apart arrive, without its content. The check now excuses that.
- In seed 6007988 two thieves both claimed a restored version that nobody had. Two liars are beyond the promises, and [have an excuse of their own](stricter-checks.md#seven-wrong-alarms).

## Shape

A cache's accounts are now `cache.Ledger` and `cache.Survey`, which take sets and sizes. `replica/trim.go` gathers the facts, and acts. The traces of 156 schedules were the same,
byte for byte, before and after, which is a cheap proof for such a move. The margins of a disk, and when to thin or collect, went to `rules/upkeep` in the same way, with 150 traces.
The structs in `replica` that call them still hold the whole replica.

## Wrong guesses

- The cache that was over its size seemed to be at fault. Its trace had nothing. The loop was on another device, and showed only as 30,000 lines.
- The first test of the large rebuild passed without the fix. The successor's header had never arrived, so the old version was simply current.
- A cache's own drop on a full disk seemed to leave damage after a kill. By a reading of `cacher.begin`, it already excuses absent history. The harm was to purges.

## Open

- A save over a conflict *copy* makes a new file, so the copy's last whole version is not kept for it.
- After a checkpoint has forgotten what replaced a version, any absent side of its file may have it stand in.
- A kill in the middle of a sweep on a full disk still brings history back as damage. That purge had not returned.
- A cache that has dropped the earlier version forgets its name in time, so the restore has to be run on a member that has it.
