# Schedules of the simulator that still fail

**Open. Found by** sweeps of fresh seeds. Replay one with `lockbox-lab sim --trace --seed=N`. A change to the product can shift a schedule, so each names a commit on which it failed.

| Seed | Commit | Fails with | Known |
|---|---|---|---|
| 375 | df14da8 | honest: a device denies a synced save | Its content is erased, a power cut during the refill loses its headers, and two starts later it answers. It first failed with [the longer wait at a start](start-beside-hung-hub-denies-files.md), which may only have shifted the schedule. |
| 332116 | 0bc97ac | honest: a refilling device serves a version that a synced put replaced | Not traced. |
| 930003996 | 0bc97ac | same: a rename is undone | A device that joins again brings back its own name for a linked file, which another returning device had brought under a new id. No bytes are lost. |
| 915000003, with `--crash-at=233` | 0bc97ac | same: a removed name is back | Two devices each delete one of a file's two names while apart. |
| 918010946 | 0bc97ac | honest: history is out of order | The cause is not confirmed. |
