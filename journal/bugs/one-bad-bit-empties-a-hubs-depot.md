# One bad bit emptied a hub's depot

**Found by** a model testing the depot after 0.3.0.

**How it showed.** A bit flipped in one user's record in the journal. At the next start all later deposits of all users were gone, and nothing was logged.

**Cause.** The reader stopped at the first bad block, and the rest was cut off as a torn end.

**Fix.** The reader goes on at the next sound block, and the hub logs the unsound bytes. It steps over whole cells, since a member chooses a slip's bytes and could forge a block there. `Salvage` loads a book past a gap. Invariant: damage costs only what its own block recorded.
Books' files keep each change apart for that, which costs about 38 bytes a change until the book is rewritten.
At a sole hub the damaged block itself is still lost, and only the hub's log says so. That can be a circle's whole snapshot, or the capsule that its later slips share.

**Test.** `TestADamagedRecordCostsNoOtherDeposit`, `FuzzBlocks`.
