# An undo lists a side by another name

**Open.** In a few random thefts of a thousand, the list of an undo and its result differ in the name of a conflict copy. No text is lost in any.

    go test ./test/foldersim -run ALateUndoEnds -args -seeds 1 -seed SEED

| Seed | What happens |
|---|---|
| 30120 | A copy that the thief had renamed returns, and the name that it leaves is not listed. |
| 30251, 30397 | Two units want one copy's name, and the list has them the other way round. |
| 30539 | A directory is listed as a conflict copy, and returns under its name. |

## Fixed

Each is a story in `TestUndosOfTheftsThatAreEasyToGetWrong`.

| Seed | Cause |
|---|---|
| 9407 | A side that returned was put below one that was in use, by the place that this had before the undo, and even if it had another name by then. |
| 9619 | A file that had come out of a unit is weighed last. By then a real run had changed what was under its name, and a dry run had not. Both now read that first. |
| 20110 | The check. A file is listed by the name that it claims, which stands for its conflict copies. The check did not allow that for a name that is itself a copy's. |

To list such a file by its copy's name was tried. `TestUndoDoesWhatItListed` then failed at two seeds: that name depends on the other copies, and on what a real run has moved by then.
