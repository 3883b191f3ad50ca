# A cache asked the depot for more at every waking

**Found by** the tester of [the fix for new caches](cache-never-fills-through-the-depot.md), which caused it.

**How it showed.** A cache of 5 MB that had met only its sponsor took 2.4 MB more at each turn. After eight it held 14 MB that nobody had pinned.

**Cause.** It asked until its ledger was half full. That counts only what two members are known at first hand to have, so it stayed empty.

**Fix.** It goes by the bytes that it stores, if those are more. Invariant: a cache asks for nothing unpinned beyond half of its size. Pinned files now count towards that half.

**Test.** `TestACacheAsksForNoMoreThanItHolds`.
