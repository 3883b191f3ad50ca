# `put` left the rest of a store on one device

**Found by** CI, where `TestRulesCoverTheDataOfAProjectThatHasBorgsMarkers` failed once. It then failed 2 of 88 runs. No release had it.

**Symptom.** A rule covered one file of a store that `put` brought. The store's later files, which no rule covered, were ignored too. `status` named them.

**Cause.** A unit shows only once it is whole, but its ignored files show at once. If one was committed before the next item was sorted, the directory was on the private side alone.
That is how an ignored store looks, and [such a store keeps its new files](../../docs/reference/ignoring.md#programs-stores). A `put` that had failed left the same state for the next.

**Fix.** An import asks how a unit stands once, before its first item. A directory that has no markers then is no ignored store.

**Left.** A unit that is known by its name, such as a bundle, still passes for ignored after a failed `put` that saved one of its ignored files. `unignore` sends it.

**Test.** `TestIgnoredFileOfAnImportedStoreStrandsNoOthers`, which forces the order. Its first form passed without the fix: the device must have an ignored file already.
