# A restore left out a file that an undo had kept

**Found by** the tester of the fixes for restore. It came with [an earlier fix](restore-after-undo-gives-undone-bytes.md), and was in no release.

**Symptom.** B spoilt `d/f` and made `d/g`. A ran `mv d/g d/f` and undid B, which left both files. After `rm -r d` on the mount, `restore d` exited 0 with only the old one.

**Cause.** `deletedWith` took every file that the undone device had written for one that the undo struck. The undo had struck B's edit, but A's move kept the file alive.

**Fix.** A file is left out only if the undone device wrote all of it that went from the name. In doubt it comes back, at worst as a spare copy.

**Test.** `TestRestoreGivesBackAFileThatAnUndoKept`. Random histories with links, conflicts and undos were also restored with and without `deletedWith`'s exceptions.
Before this fix and [the next](restore-drops-copy-of-file-linked-apart.md), the exceptions lost bytes in 3 of 5,148. With both they lose none in 5,503.
