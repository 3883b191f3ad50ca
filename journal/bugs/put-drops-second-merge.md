# `put` left out git's note of a repeated merge

**Found by** the tester of the last fixes for stores and `put`. It came with c082a784, and no release has it.

**Symptom.** A copy that was got during a merge aborted it and was put. History was purged. The copy merged the same branch again and was put. `put` exited 0, and said that four files had changed in the folder,
which nobody had touched. The folder had the staged merge but no `MERGE_HEAD`, so its commit had one parent: 4 of 4 runs. With history off it showed after 65 s and a restart.

**Cause.** `put` deleted the finished merge's files, but kept the copy's notes of them. New ones with the same bytes passed for untouched, and with no history nothing showed that this device had deleted them.

**Fix.** c082a784 is undone, which reopens [the bug that it fixed](put-keeps-finished-merge.md). Dropping the notes might have mended this, but not [its other fault](put-leaves-half-a-rebase.md). That was not tried.

**Test.** `TestPutSavesARepeatedMergeAfterAPurge`.
