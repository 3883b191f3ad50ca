# An admin's own eviction waited behind the copies of others'

**Found by** the tester of the fixes for admins. It came with b3ad4f6e, which has [`refill` copy the hubs' evictions](restored-admin-home-loses-evictions.md). No release has it.

**Symptom.** Sam evicted a laptop whose circle was off. Another admin then made more evictions than `--admin-per-minute`, and Sam ran `refill`.
The hubs lost their disks, and Sam ran one ordinary command. The laptop was a member again, and read a new file.

**Cause.** The ledger went to the hubs by age alone. A hub charges each entry to the sender's allowance, and a command waits 2 s.
So the eviction that only Sam had waited behind those that others had too. `admin evictions` swelled a ledger in the same way.

**Fix.** The order is that of the files' times, so that no file need be read. A copy of evictions that others signed is now dated 20 years back, and so follows the admin's own.
What a restored home fetches of its own keeps its date. Undoing b3ad4f6e would have left the case of `admin evictions`.

**Test.** `TestAnAdminsOwnEvictionGoesBeforeTheCopies`.

**Cost.** The copies, except [a revoked admin's](revoked-admins-eviction-waits-behind-old-ones.md), wait behind all of the admin's own. If those exceed the allowance, it takes `refill` or an open console to deliver them.

**Left.** A home that is copied without its files' times loses the order, as it did before.
