# Eviction of 0.3.0 waits for root home

**Open.** Found by a model testing 0.3.0 and its fixes. If every hub loses its disk before an admin with no role has run `admin refill` after the upgrade, that admin's earlier evictions come back only once the root key's home has reached a hub.

**Harm.** the lost laptop stays a member until the root key's home calls, or another ledger or a member brings the record. `refill` exits 1 and says what to do.

**Cause.** a cost of 315a8a04, recorded in journal/uninformed-hubs.md. 0.3.0 gave no receipts to keys without a role.

**How often.** 2 of 2; the control passes. It needs every disk lost before that admin, upgraded, has reached an upgraded hub. Set LOCKBOX_030_BIN to run it.

**Test.** [Its script](../../test/known/testdata/eviction-of-0.3.0-waits-for-root-home.py) is expected to fail.

**Why no fix was found.** Take two histories. In one, Sam's eviction was accepted under 0.3.0. In the other, Sam was revoked, and then signed the same record with the same date. With every hub's disk gone, and the root key's home and the members away, all that can be reached is the same bytes in both: 0.3.0 gave Sam no receipt.
Taking the record lets a revoked admin evict anyone, for good. Putting it off delays an eviction until any of those parties calls, and `refill` says so. The same holds for a root key's home that is restored from before a revocation.

**A second reader**, a model that had written none of this, accepts both as limits, by reading. Sam controls his own home, so nothing in it tells the two histories apart, and a member that was off has heard of neither the eviction nor a revocation.
For a restored root home the two histories are one in which Sam still serves and one in which he was revoked after the backup. To refuse him in both would stop every other admin for good after each loss of the disks. That limit holds only while nobody who has the later list calls.
