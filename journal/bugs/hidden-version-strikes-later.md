# A hidden version could remove files long after its author was evicted

**Symptom.** In a test with randomly forged versions, undoing a thief's changes made further files vanish.

**Cause.** A version with no content takes effect when it is replaced. One that stood at the place of a current
file, or just ahead on an honest device's line, lay unseen until the owner next saved that file, and then replaced
whatever it named.

**What let it in.** Places were taken to be unique and lines to have one writer, but nothing checked either. The
simulator's thief runs the honest code.

**Fix and test.** A line's id commits to its author and run, and the gate in checks it. A version that shares its
place with a shown one takes effect at once, where undo sees it. `TestVersionOnAnotherDevicesChainIsRefused`,
`TestUndoFindsWhatAThiefHid` and `TestRandomHostileVersions` hold it.
