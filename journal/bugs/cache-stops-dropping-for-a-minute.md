# A cache stopped dropping for a minute

**Found by** reading, in search of a `sync` that had waited 60 s after a flipped byte on a cache.

**Cause.** A cache asks two peers before it drops files. If all of those expired or were vouched for again before the answers came, nothing ended the question.
Its deadline of a minute then passed for a retreat, so the cache stayed over its size, and whatever waited for room waited as long. The answers were kept too, and counted for the next question.

**Fix.** A question that has been asked is always ended, whatever is still leaving.

**Test.** `TestCacheDropsOnAfterAllThatWasLeavingHasStayed`.

**Not shown** to be the cause of that `sync`, which waits for a drop only while a file does not fit. Sixty random runs with flipped bytes, reads and restarts on a roomy disk had no long wait before the fix.
