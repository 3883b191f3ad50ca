# A revoked admin's eviction waited behind the root home's old ones

**Found by** the tester of the last fixes for admins and `restore`. It came with 471508b4, which [sends an admin's own evictions first](own-eviction-waits-behind-others.md).
0.2.0 leaks here too, since its ledger never gets the eviction.

**Symptom.** The root home had made more evictions than `--admin-per-minute`. Later Sam evicted a laptop whose circle was off, and was revoked.
The hubs lost their disks, and the root home ran one ordinary command. The laptop was a member again, and read a new file.

**Cause.** Every copy of another's eviction was dated 20 years back, as if its signer would bring it back. A revoked admin cannot.

**Fix.** A revoked admin's eviction is dated by its record, like the admin's own. A copy from before the revocation is dated anew when the home
next reads that circle from a hub, as `revoke` and `refill` do. A file's time only moves forward.

**Test.** `TestARevokedAdminsEvictionGoesBeforeOlderOnes`, with and without an earlier copy.

**Cost.** An admin's own eviction waits behind a revoked admin's newer ones. If those exceed the allowance, it takes `refill` or an open console to deliver it.

**Left.** By the code, an earlier copy keeps its place at the back if no hub in reach has that eviction during `revoke`. `refill` delivers it, and dates it anew.
