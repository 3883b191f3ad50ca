# A return that was cut short lost most of the folder

**Found by** the tester of circles.

**Symptom.** A laptop with 1,001 synced files joined again. The only other member died while it was catching up, and was evicted. 937 files were gone, and `verify` passed.

**Cause.** `knows` took every version that a checkpoint covers for one that the circle had dealt with. That includes those which it lists as live, and which never came.

**Fix.** A listed version that never came is brought back. So is a forgotten one whose file has no version here, if anything that the checkpoints list is lacking, since that may be its successor.
This can undo a deletion, as `spareDoomed` can on a device that was merely off. The count of lost headers made the same mistake, and goes by the forgotten versions too.

**Test.** `TestFilesOutlastACatchingUpThatIsCutShort`, with files that the circle has rewritten and has not.
