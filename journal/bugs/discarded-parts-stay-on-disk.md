# Discarded parts stayed on the collector's disk

**Found by** a model testing 0.4.0.

**Symptom.** After `recover --discard`, an empty folder kept 37 MB of a lost laptop's unfinished file, and no command freed it.

**Cause.** The version goes on waiting, and a waiting version keeps the chunks that have come. My first fix freed only waived versions, and did nothing: nobody waives a save that nothing follows.

**Fix.** Once every keeper has said that nothing is left, the chunks of a removed device's unfinished save are freed, unless a member is known to have all of it.

**Test.** `TestDiscardedPartsLeaveTheCollectorsDisk`.
