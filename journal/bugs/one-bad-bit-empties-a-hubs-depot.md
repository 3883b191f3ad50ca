# One bad bit emptied a hub's depot

**Found by** a model testing the depot after 0.3.0.

**How it showed.** A bit flipped in one user's record in the journal. At the next start all later deposits of all users were gone, and nothing was logged.

**Cause.** The reader stopped at the first bad block, and the rest was cut off as a torn end.

**Fix.** The reader goes on at the next sound block, and the hub logs the unsound bytes. It steps over whole cells, since a member chooses a slip's bytes and could forge a block there. `Salvage` loads a book past a gap. Invariant: damage costs only what its own block recorded.
Books' files keep each change apart for that, which costs about 38 bytes a change until the book is rewritten.

**At a sole hub** the damaged block itself was still lost, and only the log said so. It could be a circle's whole snapshot, or the capsule that its later slips share. Such a circle's blocks are now written twice, on either side of a sector's end, and older books are rewritten so within an hour.
Telling the devices instead would have lost the deposits all the same, and a block of the journal names no circle once it is damaged. A second file would double the syncs, and an earlier release would not erase the slips in it.
At first every commit of the journal had a twin. Receipts then used up a small hub's reserve, which `TestCollectingLeavesTheHubItsReserve` showed. Now only those with slips or urgent chunks have one. The rest are there once until the next checkpoint files them, and that includes the places of a large file's earlier chunks.

The cost is twice the books' bytes and up to 4 KiB for each deposit, only at a sole hub. The loss of both copies is still told only in the log.

**Test.** `TestADamagedRecordCostsNoOtherDeposit`, `TestASoleHubLosesNoDepositToABadSector`, `FuzzBlocks`.
