# A stale save that keeps no line drops an edit

Found by a model testing [the fix for a spare copy](fresh-save-after-a-whole-read-makes-a-copy.md). An editor backed a file up outside the folder and saved an old buffer. Another device's edit was then only in history, if the file had one line, and for one zipped document of eight. Before that fix all eight were kept.

**Cause.** A save that kept no line of the earlier version passed for a new text. An edit of a short or compressed file may keep none.

**Fix.** The mount cannot tell the two apart, and a spare copy is the safe error, so the earlier rule is back outside units.

**Left.** In a unit, where a spare copy breaks K5, such a save still replaces the version that its process has read.

**Test.** `TestABackupUnderAnyNameIsNoReading` has its file of one line again.

**Later.** The rule no longer depends on units, but on [whether the process has written anything else](../stale-saves.md#a-second-reading). That also keeps an edit of the very line that the stale save changes, and one to a file that is too large to compare.
`TestABackupUnderAnyNameIsNoReading` has those cases.
