# One of two evictions that settled each other's names went alone

**Found by** a model testing 0.4.0.

**Symptom.** After a loss of disks, `laptop` and `phone` came through the API together, with one eviction left in the hour. The phone was held, and an older laptop of that name was evicted.

**Cause.** They met in the lobby, and were then charged one by one.

**Fix.** Each is charged for all of its company. So all go, or all are held under one request.

**Test.** `TestEvictionsThatSettleEachOthersNamesAreHeldTogether`.
