# New keepers vouched for each other while empty

**Found by** a model testing 0.4.0, with `added-hubs-call-an-unfilled-depot-whole`.

**Symptom.** After a hub was added to each site, `/healthz`, `sync` and `recover` all took a depot for whole that had a twentieth of a deposit.

**Cause.** A book was whole once today's keepers had given all. Former keepers were not waited for, and could not be pulled from. A hub asked the others what they held only once in a run, so one that became a keeper later knew of none.

**Fix.** A book is whole on the word of a whole keeper, or of all keepers and every hub that has named the circle. Hubs ask again under each list. A former keeper's own wholeness counts for nothing, since it has had no deposit since, and a hub that stops being a keeper forgets that it was whole.

**Cost.** One more call between each pair of hubs at each change of the list. If all three keepers are new and a former one is dead, listings are short until it is back or removed.

**Test.** `TestThreeNewKeepersDoNotVouchForEachOther`.
