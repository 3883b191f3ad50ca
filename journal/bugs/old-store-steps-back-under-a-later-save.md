# A device served a version older than it once had, under a later save

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and 0a78f923 missed it.

**Symptom.** A saved a file twice, and B a third time. A lost the second version, and met only a cache. It served the first with exit 0: 20 of 27 runs.

**Cause.** `lastWhole` asked `mayHaveServed` only of the current edits, and not of the versions between them and the stand-in.

**Fix.** It asks of those too, also where the file was deleted and written anew. Versions on another side of a conflict do not count. If some of those between are forgotten, as under a checkpoint,
a version from before the store was found to be old does not stand in.

**Left.** A device that has no header of the version between, and whose store was never found to be old, cannot know that it had it.

**Cost.** One more walk, of at most 64 versions, when a file that is not here has a stand-in. After a store is put back, more files give an error while their holders are away, [until it has caught up](refilled-store-denies-earlier-version.md).

**Test.** `TestRestoredStoreServesNothingOlderUnderALaterSave`. Leaving out the other side [proved wrong](name-steps-back-behind-the-other-side.md).
