# Each save that was waited for made the next one dearer

**Found by** the lab, in a profile of overloaded devices.

**Symptom.** `Replica.Wait` took a fifth of their CPU, and more as their backlog grew.

**Cause.** Every waiter worked out its verdict again at every change, and each save makes several.

**Fix.** Among more than four, a waiter of over a second looks only when another's wait ends, or once a second. The first goes on looking at each change.

**Cost.** Such a wait may end a second late, if it ends out of its order.

**Tests.** `TestAChangeCostsNoMoreForACrowd` and `TestNoneOfACrowdMissesAChange`.
