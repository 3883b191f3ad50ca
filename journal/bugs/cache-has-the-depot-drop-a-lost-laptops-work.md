# A cache had the depot drop saves that a thief had replaced

**Found by** a model testing 0.3.0, on the depot.

**Symptom.** At the eviction the depot emptied, and neither `recover` nor `restore --device` brought the owner's saves back.

**Cause.** `leftIn` left out a cache's history, and the cache then refused the parcel as if another member had it.

**Fix.** History that no member has counts as left on a cache too. `recover` fetches it if the cache has room, and otherwise fails and leaves it in the depot.

**Cost.** Once taken it is a cache's history like any other, and goes when the cache is over its size.

**Test.** `TestACacheLetsTheDepotDropNothingThatAThiefHasReplaced`.
