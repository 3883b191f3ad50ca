# The page refused to bring back what a restore had deleted, and gave a false reason for an early date

**Found by** a model testing 0.4.0 in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A directory is restored to a date, and a file is then saved there. "Bring back what was deleted last" refuses, in the command line's words. | A restore's deletions counted only while nothing had happened since, like an undo's. | They count whenever no other deletion is left to take back. So it is for `lockbox restore DIR`. What an undo has deleted stays so. |
| A directory is restored to a date before it was made: "That is not in the folder any more". | The page has one sentence for every "not found". | That page has its own. |

**Test.** `TestUIRestoresADirectoryToADate`, in a browser.
