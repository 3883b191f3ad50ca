# A hub swept its replacement's packs

**Found by** a model reading 0.4.0.

**Symptom.** A hub that had run for a day deleted the live packs of a replacement at the same address, which has the same part of a shared bucket.

**Cause.** A pack that no book names was deleted once the process was a day old, however new the pack was.

**Fix.** The day counts from the first listing of the store. No such pack goes once the hub is unlisted, or once one has appeared that it did not write.

**Cost.** After such an appearance, the packs of an earlier home stay until the hub has been restarted and has run for a day.

**Test.** `TestAStrayPackGoesOnlyIfNoOtherHubMayBeUsingIt`.
