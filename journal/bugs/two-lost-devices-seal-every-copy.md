# Evicting two lost devices sealed every copy, unwarned

**Found by** the tester of the pages. A laptop and a tablet had synced while the desk was off. Both were evicted, and the last page said that files would have a single copy. The desk had none.

**Cause.** A device's count of only copies takes every member of its time for a holder. The preview trusted it after one of those had been removed.

**Fix.** The preview names each device that was removed since the target's last contact, is held, or is in the same list of evictions, and warns that the members which stay may
lack what the two shared. A connected target needs no such warning, since it now counts again as soon as its log changes.

**Test.** `TestAnAdminIsToldThatTheSecondCopyHasBeenEvicted`.

**Cost.** It also warns when the members that stay have everything. No hub knows who holds what.
