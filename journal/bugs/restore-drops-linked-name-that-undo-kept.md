# A restore left out a file that a link had kept from an undo

**Found by** the tester of the last fixes for admins and `restore`. 0.2.0 has it. It was gone at a63074bc, and 5331b4c3 brought it back: that commit fails the tester's script, and its parent passes.

**Symptom.** B deleted `d/f` and made another. A ran `ln d/f d/h` and undid B, which left a conflict at `d/f`. After `rm d/*; rmdir d` on the mount, `restore d` exited 0.
`d/f` had the conflict copy's bytes, and the copy was gone. Its own bytes were only at `d/h`.

**Cause.** `deletedWith` took B's file for one that the undo had struck. [The fix for a move](restore-drops-side-that-undo-kept.md) looks for another device's hand
only among the versions that went from the name, and A's link is at another name.

**Fix.** A file that another device moved or linked between the undone change and the undo is not taken for struck. That only narrows what a restore leaves out.

**Test.** `TestRestoreGivesBackAFileThatALinkKeptFromAnUndo`. About 11,500 random histories with links, moves and an undo were restored with and without the fix.
Seven came back with fewer names wrong or missing, and the rest as before. No tester has tried the fix.

**Cost.** A name with several deletions in a minute, and an undo, reads more of its files' versions. It was not timed.

**Left.** In a test of the rules, the three orders of deletion in which `d/h` goes before `d/f` still leave out `d/h`, and one of them the copy too. They do so
without 5331b4c3's exception as well, and the tester saw no such fault on a mount. See [the open bug of a linked file's rival](restore-confuses-linked-file-with-rival.md).
