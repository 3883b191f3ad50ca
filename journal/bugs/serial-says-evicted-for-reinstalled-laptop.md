# A serial number found the earlier install, and the eviction was called complete

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. The only hub was restored from before a laptop was installed afresh. `evict USER --serial` exited 0, and the lost laptop read the next file.

**Cause.** The number was turned into an id first, and an id is never doubted.

**Fix.** The search carries whether the device was found by a claim, be it a name or a number, and every doubt goes by that.

**Test.** `TestASerialNumberIsDoubtedLikeAName`.
