# `recover` succeeded with changes that never showed

**Found by** a model testing 0.3.0, in a review of the design.

**Symptom.** A program edited a video and five notes, and only the notes reached the depot. `recover` took six changes, and every file read as before.

**Cause.** The notes followed the video, which nobody would waive. If they had been collected before the eviction, nothing even counted them as left.

**Fix.** Whole changes that wait for a save which is nowhere count as left, with a parcel or without. `recover` fails naming them and that save. Waiving the save [was tried, and lost synced data](recover-deletes-a-file-whose-successor-never-came.md). `--discard` waives the changes themselves. It succeeds only if each change would show, or a successor.

**Cost.** None. A program's later changes still cannot be had without its earlier one, and are not called deposited meanwhile.

**Test.** `TestRecoveryShowsWholeChangesAndNamesTheRest`, `TestChangesThatAreHeldUpCanBeDiscarded`.
