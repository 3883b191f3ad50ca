# A receipt counted its own device's blocked copy

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 8590056220).

**Symptom.** A save was called synced by way of another's deletion, which a power cut would have hidden there.

**Cause.** Only peers' blocked copies were left out.

**Fix.** The device's own is too, if another wrote that successor.

**Test.** `TestADeletionThatIsBlockedHereSyncsNoSave`, which blocks the copy by hand.
