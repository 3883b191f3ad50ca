# An eviction that the hubs put off was not listed

**Found by** the tester of [the change that has hubs wait](../uninformed-hubs.md). At new or emptied hubs, a second admin's `evict` said `pending`, and that `admin evictions` follows it. That then listed nothing open, and exited 0, while the laptop stayed a member.

**Cause.** Listings came from the hubs alone. That used to be enough, since a hub that answered had been given the ledger first.

**Fix.** Listings add the admin's own evictions that the refill is trying to deliver, and that have no receipt.

**Test.** `TestAnEvictionThatTheHubsPutOffIsListed`.

**Left.** Only the home that signed it can list it. Evicting the device again meanwhile signs a second record.
