# The console said that the old phrase no longer worked, while a sleeping tablet still took it

**Found by** the tester of the pages.

**Cause.** The sentence was fixed, and shown once the hubs had the record. A device that has not heard signs evictions with the old phrase, and those stand, as the threat model says.

**Fix.** The console and `phrase` now say that the old one works on a device until that hears. If such an eviction voids the new phrase, `status` [says that none works](racing-phrase-changes-leave-no-owner.md).
The evictions themselves cannot be voided without changing which members a stored log gives.

**Test.** `TestStatusSaysWhenNoPhraseWorks`, and the console's test of an approval for the sentence.
