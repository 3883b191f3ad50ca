# An evicted laptop can unlock after its keepers lose their disks

**Open, and no fix is possible.** These are what the fixes of [restore-shares-reopens-evicted-laptop](restore-shares-reopens-evicted-laptop.md) and [former-keeper-unlocks-evicted](former-keeper-unlocks-evicted.md) left. The first has a script, and the second is read from the code.

**The eviction is known only to sleeping devices,** and the root key restores the share. All that the hubs and admins can see is then the same as if there had been no eviction. Waiting for another member's word would
lock out every circle whose members are all locked, which after such a loss is every sleeping one. So no rule can refuse the thief and serve the owner.

**Two hubs with its pieces have both missed it,** and every hub that had it is gone. Those two hold what they would hold with no eviction, and must unlock a member in that state. An admin's ledger ends it at the next `refill`.

**Since closed,** by [asking for proof](../hubs-ask-for-proof.md), which says what is left.
