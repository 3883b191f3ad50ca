# Evicting every member dropped a deposit that a rescue could have had

**Symptom.** A laptop deposited a file that was too large for its inventory, while the desktop was off. A rescue that called both devices lost did not get the file. With the desktop left a member, it did.

**Cause.** A parcel goes as soon as nobody waits for it, and its chunks with it. The rescued machine has the header from the inventory, and asks for those chunks by id just after the eviction.

**Fix.** In a circle with a standby and inventories, if a removal ends a parcel that has under two copies, its chunks stay as loose ones. They last a week, unless their room is needed, so they keep out no deposit.
Keeping the parcel would have been surer, but a thief's would then hold the quota, with nobody able to discard it.

**Test.** `TestARescueGetsADepositWhoseRecipientsAreAllLost` in `internal/replica`.
