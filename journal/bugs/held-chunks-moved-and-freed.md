# A collection moved a writer's chunks from under its hold

**Symptom.** Found by reading, and confirmed by a test of the store. Chunks of a file that was still being written were freed.

**Cause.** A hold names packs, and a collection read the holds only as it began. A writer that first used a pack after that had its chunks kept, but moved to a pack that
its hold did not name. The next collection found them unused.

**What let it in.** The pack must be open as the collection begins and finished before its sweep, as when damage is found, and one write must span two collections.

**Fix and test.** The sweep reads the holds again. `TestHoldThatBeginsDuringACollectionOutlastsTheNext`.
