# A former hub carried files for an evicted laptop

**Found by** a model testing 0.3.0's depot.

**How it showed.** After a change of personal hub and an eviction, a member deposited a new file at the old hub while it was being sent on, and the evicted laptop collected it.

**Cause.** The old hub knew that it had been given up, and so would hear of no eviction, but served as before.

**Fix.** Such a hub only sends devices on. It ends and refuses depot conversations, refuses to relay, and never says that a log is checked. Invariant: a hub that knows it hears of no evictions carries nothing. What `adopt` could not collect is then out of reach until that hub is adopted again. The old hub must run this release, and must have been told.

**Test.** `TestAHubThatWasGivenUpCarriesNothing`.
