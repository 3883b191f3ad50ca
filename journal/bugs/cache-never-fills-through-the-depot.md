# A cache never filled through the depot

**Found by** a model testing 0.3.0's depot.

**How it showed.** A new device with `--cache-size` got the names in four turns, and no bytes, even of pinned files.

**Cause.** Members deposit for a cache only what is new or has one copy, and its note asked for nothing more.

**Fix.** The note names the contents that are pinned, and up to 4,096 more a turn until it is half full. What a note names is deposited even if it is from before the join. Invariant: what a cache has pinned, and nobody offers, is asked for. The depositor must run this release too.

**Test.** `TestANewCacheFillsThroughTheDepot`.
