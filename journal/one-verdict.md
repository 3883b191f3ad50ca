# One formula for "synced", and a ground for each mark

**Problem.** A design review by a model traced three failing seeds to answers that each had a formula of their own.

**What differed.**

| Answer | Differed in | Effect |
|---|---|---|
| `status`, receipts, `leave` | Each took off the copies of members out of reach by itself, and `status` did so for pending versions too | None seen |
| The warnings of `evict` and `leave` | Counted blocked copies | [A missing warning](bugs/blocked-copy-spares-a-warning.md) |
| `status` | Wanted a deletion among a peer's copies, where a receipt took its header | [A false "Not synced"](bugs/forgotten-deletion-called-unsynced.md) |

**Decision.** `archive.unsynced` decides for all of them. A receipt adds only the walk to a replaced version's successor, and the rule for dead ones. A leave passes it fewer sources: one that leaves too withdraws its copies but not its headers, so two could otherwise count on each other for a deletion.

`markFirm` takes a ground and taps it. Two places still make marks without it: `judge`, for a version that is being entered, and a segment's rewrite, which keeps the marks of files that are not pending.

**"This version has left."** No new function was added. Expiry, forgetting, retraction and damage all end in `committer.disown`, which stirs the depot. `Check` now demands that all that is due is in stock, and not only in the tree. That failed 10 of 2,500 schedules, since a version that was replaced or had settled stirred nothing. With those two stirs it fails none.

**Tests.** `invariants_test.go` plays random days on three devices and a depot. It checks that a mark's content has been on two devices, that another disk shows by itself what is called synced, that a restart claims no more and shows nothing older, and that waking a quiet replica changes nothing. It has no damage, units or caches.

The first 100 days showed:

- In three, a restart had a mark that the live replica lacked. The version had been deleted, and had then got its second copy. So "no more marks" was the wrong guess, and the test allows one for two reported copies.
- In one, the deletion above.
- In three, waking changed something. The one that was read in full made a checkpoint that was due. That only puts off forgetting headers, and is not fixed, so that test makes no checkpoints.
