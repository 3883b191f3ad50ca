# An eviction that "failed" took effect

**Symptom.** Found by the tester of hubs. The only hub's disk filled, and `evict` exited 1 with the hub's error, though the record was signed and delivered.

**Cause.** Every error of a hub was sent as a denial, which an admin takes to be final.

**Fix.** A failed disk has the code that means "ask another hub", so the eviction is `pending`.

**Test.** `TestAHubsFailedDiskIsNoRefusal`.
