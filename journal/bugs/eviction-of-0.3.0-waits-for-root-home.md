# Eviction of 0.3.0 waits for root home

**Open.** Found by a model testing 0.3.0 and its fixes. If every hub loses its disk before an admin with no role has run `admin refill` after the upgrade, that admin's earlier evictions come back only once the root key's home has reached a hub.

**Harm.** the lost laptop stays a member until the root key's home calls, or another ledger or a member brings the record. `refill` exits 1 and says what to do.

**Cause.** a cost of 315a8a04, recorded in journal/uninformed-hubs.md. 0.3.0 gave no receipts to keys without a role.

**How often.** 2 of 2; the control passes. It needs every disk lost before that admin, upgraded, has reached an upgraded hub. Set LOCKBOX_030_BIN to run it.

**Test.** [Its script](../../test/known/testdata/eviction-of-0.3.0-waits-for-root-home.py) is expected to fail.
