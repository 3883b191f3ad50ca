# After an undo, a returning member gave the name to the thief's bytes

**Found by** a model testing the page of 0.3.0.

**Symptom.** A member that was off during an undo brought more of the thief's changes, and those had the file's name. The overview asked for approval "to delete" the file, and Undo changes opened with no time.

**Cause.** A version that is put back stands at its old date, so any later one of the same rank comes before it. The undo that then runs by itself took the thief's side for a file to delete, and left it for approval. A late rename took the name away altogether.

**Fix.** Once an undo has run, no change that it covers has a name that another device's file would have. A late edit of a file that an undo has put back goes into history with no approval, as it would have if it had come sooner. Any other side waits for approval as a conflict copy: a touch with a higher rank gives the name back. The status has the undo's time, and the page's button uses it.

**Not chosen.** Writing the honest side again with a higher rank: that needs its content, and conflicts with an edit made meanwhile. Ranking every restored file high from the start: it would also beat the honest edits that the member brings.

**Left.** The thief's bytes have the name from their arrival until the device that made the undo has them too, and has run it again.

**Units.** There a late change is parked until it has been copied to a side of its own, and the undo ran again before that, and not after. It now also waits for the parked changes. That side needs no approval if a rival is an undo's work.
The first try failed 3 of 10 runs, and asked to delete the restored side, since the thief's also had the earlier state in its past. An undo's side now never gives way to one that ends in the device's change. That passed 38 of 38 runs of real processes.
On a metered link, another member's copy of the thief's side waited for content, and took the name after the last run, with no word. A model that tested the fix saw that in 6 of 10 runs. The undo now also waits for every copy of a unit that has yet to take effect, and 11 of 11 runs passed. It stays open for longer by that.
A copy could still come after the last run, and so could a change by way of the depot. The undo now has [no last run](../late-undos.md).
The thief also kept a name that a file returned to in the same run, or that an honest file had got by a rename. A second round gives back the first, and a later stand the second.

**Test.** `TestAnotherMembersCopyOfASideIsNewsOnceItTakesEffect`, `TestAnUndoCoversWhatComesByWayOfADepot`, `TestAnUndoCoversWhatIsRecoveredAfterIt`, `TestAUnitsChangeThatComesAfterAnUndoGoesWithNoApproval`, `TestWhatComesAfterAnUndoLeavesTheNameToTheRestoredFile`, `TestAnUnapprovedSideGivesUpTheName`, and `TestUIKeepsARestoredNameFromAMemberThatReturns` in Chromium.
