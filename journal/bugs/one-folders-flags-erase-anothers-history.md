# One folder's flags erased another's history

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** After `open --home WORK --history-days 0`, the page started the private folder with that flag too.

**Cause.** Other homes got all the flags but three.

**Fix.** They get none but three, which drop nothing.

**Test.** `TestOneFoldersFlagsAreNotAnothers`.
