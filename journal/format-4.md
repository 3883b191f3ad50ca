# One break for all the changes of model

**Problem.** Format 3 was frozen, so a fact that had no field became a guess. And a fix held only if every device had it: five of 0.2.1's known bugs were a device of 0.2.0 undoing one.

**Decision.** A device of format 4 exchanges logs with any release, and files only with its own kind. Its hello keeps the name `firm` and adds `format-4`. Without the first, 0.2.1 would call the newer device the old one.
An older program refuses an upgraded store by the name of its marker, and changes nothing.

**Fields.** I could have listed every new field first, or given the metadata tagged fields that a reader keeps and skips. The changes were built side by side, and none yet knew what it needed, so I chose tags.
They also let a later release add a field without cutting this one off. They were not enough: a deletion has no metadata, so what a change was meant as, and that it was withheld, became flags of the header, where an unknown bit is still an error.

**What the changes cost together.** `lockbox-lab bench --scale 0.2 save small` on 32 idle cores, three runs of each in turn, 46a7575a against 8563efcb:

| | 0.2.1 | Format 4 |
|---|---|---|
| 4 KiB to synced, 300 ms apart, p50 | 2.72, 2.83, 3.50 ms | 2.89, 3.31, 3.42 ms |
| The same 5 ms apart, p50 | 2.36, 2.55, 2.78 ms | 2.55, 3.26, 2.95 ms |
| The same, p99 | 3.69, 3.57, 3.89 ms | 3.67, 4.38, 4.36 ms |
| 4,000 small files on two devices | 0.237, 0.281, 0.314 s | 0.310, 0.351, 0.333 s |

The medians are 16 to 19% worse, though the ranges overlap and the floor moved between runs. Which change costs what was not measured.

**Checks.** On 41587188, 3 of 30,000 fresh schedules failed. [Their causes](last-seeds.md#eleven-more-after-format-4) were found later.
An outside checker that changes small directories by turns, without reading what it overwrites, got a spare copy in 106 of 240 directories, and missed no file. That is the price of [the rule for saves](stale-saves.md).
Two runs of the outside history checker complained of such copies and of parted links. It has not been taught the new rules, so they prove little.

**A wrong guess.** The changes were expected to delete 6,700 lines and add 3,000. The product grew instead, from 110,901 lines to about 125,000. Each change deleted its guesses, but units, folding, withholding and the root record are mechanisms too, and each brought an upgrade.
