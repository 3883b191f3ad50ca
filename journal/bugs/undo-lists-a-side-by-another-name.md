# An undo lists a side by another name

**Open.** In about one random theft of a thousand, the list of an undo and its result differ in the name of a conflict copy. The files end right in each.

    go test ./test/foldersim -run ALateUndoEnds -args -seeds 1 -seed SEED

| Seed | What happens |
|---|---|
| 9407 | A side that was dropped returns beside one that a member has renamed, and not under the listed name. |
| 9619 | The report lacks the removal of a copy, which the dry run had. |
| 20110 | A copy of a copy is not in the list, where the name of the first stands for it. |
