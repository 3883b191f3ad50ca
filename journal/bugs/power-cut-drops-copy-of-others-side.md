# A power cut dropped the copy of another's side

Found by a model, in seed 11000719 of `TestUnitsWithADepot`.

**Symptom.** A device copied a side whose author was away, and lost power. That side then neither showed nor was listed until its author came back. With the author lost, it was only in history.

**Cause.** The copy used content that had just been fetched, and was not yet durable. The headers of the copy and of the originals' end survived, and the content did not. The copy was then given up.

**Fix.** No copy is written before the content that it takes from another device is durable (`secureFetched`).
Marking the copy firm would have had it pass for synced too soon. A commit before every copy would let a program that keeps writing outdate each one.

**Cost.** One bulk commit before a copy of content that has just come. It was not measured.

**Test.** `TestACopyOfAnothersSideOutlivesAPowerCut`, of which 15 of 20 seeds fail without the fix. Its first versions asked only after the next turn at the depot, and 1 of 20 failed: the content mostly came again before the copy was given up.
