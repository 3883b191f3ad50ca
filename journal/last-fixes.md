# What the last fixes before 0.2.1 broke

Each of the last fixes had a test that failed without it, and most passed 3,000 fresh schedules. Then a tester who had not written it compared it with a63074bc on real processes.
Those testers found a regression in most groups of fixes, usually within a quarter of an hour. Neither the fix's own test nor the simulator had seen any of them.

| Fix | What it broke | Outcome |
|---|---|---|
| be39d65f followed a copier's links to find its rules | [A kill left the device unkillable](bugs/kill-during-linked-copy-wedges-device.md), since it had called its own mount. | Undone |
| 369008a1 moved an open writer to the name that it had opened | [Writes went to the wrong name](bugs/reader-of-parted-name-diverts-synced-writes.md) in other cases. | Undone |
| 63056cfa restored a log with an overwritten database | [A plain restore after a conflict replayed a folded log](bugs/restore-after-conflict-replays-folded-log.md). | Undone |
| c082a784 had `put` end a finished merge | [It dropped a second merge](bugs/put-drops-second-merge.md). | Undone |
| 3f450008 knew a bare repository of any name | [`restore` left out `Cargo.lock`](bugs/restore-drops-lock-file-of-former-bare-repository.md). | Undone |
| 64385e2d bounded a fetch by `--timeout` | [A move failed on a long link](bugs/far-cache-fails-move-with-short-timeout.md). | Undone |
| 5331b4c3 left out what an undo had taken back | [It left out more than that](bugs/restore-drops-side-that-undo-kept.md). | Narrowed twice |
| b3ad4f6e copied evictions into each ledger | [An admin's own waited behind them](bugs/own-eviction-waits-behind-others.md). | Mended twice |
| d4439b66 kept the device off its own mount | [It missed rules behind a link](bugs/rules-through-link-in-folder-send-ignored.md). | Mended, but [not for a bound file](bugs/bound-rules-file-sends-ignored.md) |
| 8718a603 served no version older than one seen | [A refilled store denied a whole one](bugs/refilled-store-denies-earlier-version.md). | Mended |
| a7c96c6e kept a relinked name ignored | [A copy with many such links fails](bugs/fresh-copy-loses-ignored-links.md). | Kept, since a leak is worse |
| 27b42288 and 7c451e06 noticed lost segments | [False alarms](bugs/running-lone-backup-fails-export.md). | Kept, since a silent loss is worse |

Five of the six that were undone guessed what another program had meant, from names, times or open files. Each guess was right for its script, and wrong for a neighbouring case that had worked.
The most useful question for a tester was "what worked before this commit, and no longer does?", with both programs at hand.
