# A comparison let a stale save drop an edit

Found by a model testing [the rule for a second reading](../stale-saves.md#a-second-reading). 0.3.0 does it too. A program had loaded a JSON file of one line, and another device added a key.
The program read the file to see whether its own text differed, and wrote that. The key was only in history.

**Cause.** After a silent reading, a save was stale only if it kept a line of the earlier version and was nearer to that. Any edit of a file of one line keeps none.

**Fix.** It is also stale if it has most of the earlier version's words, and brings back most of those that the other device removed, or lacks most of those by which that made the file longer.

**Cost.** A spare copy when such a program has truly reloaded the file, and takes the other's change back.

**Left.** If both only change the same words, or the save has at most half of the earlier ones, it cannot be told from an edit of the new version or from a new text.

**Test.** `TestASilentComparisonExcusesNoStaleSave`.
