# An undo lists a side by another name

**Open.** In 3 of 2,000 random thefts from seed 30000, the list of an undo and its result differ in the name of a conflict copy. No text is lost in any.

    go test ./test/foldersim -run ALateUndoEnds -args -seeds 1 -seed SEED

| Seed | What happens |
|---|---|
| 30251, 30397 | A unit has been given the very name of another's conflict copy, so that one has a number added. The list lacks the number, or keeps it when it goes. |
| 30539 | A wider undo revives a side that an earlier one had dropped. It is listed as a copy of the other, and shows under the thief's name until the next run, which drops it as spare. |

## Fixed

Each is a story in `TestUndosOfTheftsThatAreEasyToGetWrong`.

| Seed | Cause |
|---|---|
| 9407 | A side that returned was put below one that was in use, by the place that this had before the undo, and even if it had another name by then. |
| 9619 | A file that had come out of a unit is weighed last. By then a real run had changed what was under its name, and a dry run had not. Both now read that first. |
| 30120 | To strike the echo that had set a side apart was taken to change no name, though the thief had renamed it since. |
| 20110 | The check. A file is listed by the name that it claims, which stands for its conflict copies. The check did not allow that for a name that is itself a copy's. |

To list such a file by its copy's name was tried. `TestUndoDoesWhatItListed` then failed at two seeds: that name depends on the other copies, and on what a real run has moved by then.
