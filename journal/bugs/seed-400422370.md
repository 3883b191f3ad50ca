# A lost save stayed in its author's folder

**Found by** the simulator: seed 400422370 on cc9483f.

**Symptom.** One member listed a file that nobody had, and the others did not, for good.

**Cause.** Two faults in a row.

1. After a kill, a hidden unsynced save was in no report, and yet was noted as here. The check after an erasure looks only at the report, so that save took the place of its lost successor.
2. It was waived, and left the folder. A power cut then kept the waiver and an older index, so it was back. Nothing looked at a waived save again.

**Fix.** When content is lost, hidden saves that are in no report stop counting as here, and are looked for if they are uncovered. A waived save that shows without its content leaves the folder whenever that is seen.

**Wrong guess.** The state called it thin, which looked like a false mark. It had none.

**Test.** `TestHiddenSaveShowsAgainOnlyOnceItsContentIsFound` and `TestWaivedSaveLeavesTheFolderThoughTheIndexIsOlder`. Both set up the state directly. The seed passes on its commit with the fix.
