# Slips that were queued for another keeper left after an eviction

**Found by** a model reading the depot again before 0.4.0, and left open then.

**Symptom.** A hub that had seen an eviction still sent another keeper what its trunk had queued, with the evicted device's slips. A keeper that had not heard yet took them.

**Cause.** 0.3.1 reset the circle's own connections. A trunk is shared by all circles, so 0.4.0 only closed the circle's lines.

**Fix.** A change of a circle's log resets any trunk on which slips of that circle have no answer yet. Checking the epoch as each frame leaves would have missed what the writer and the kernel already hold.

**Cost.** Other circles' visits on that trunk start again, and keep the chunks that they have brought. That happens only if the log changes within a round trip of a deposit, or during a visit.

**Test.** `TestAnEvictionResetsOnlyATrunkThatMayHoldItsSlips`.
