# A pack's listing dropped chunks whose new copies were not durable

**Symptom.** After a failed fsync and a restart, a device showed three saved files whose chunks were gone. The
simulator reported them as changes that never got a second copy.

**Cause.** A collection copies live chunks to a new pack, repoints them in memory, commits, and deletes the old
pack. When it stopped before the commit ended, upkeep went on to write the old pack's listing from memory, without
the moved chunks. The next run trusted that listing, and the new pack had not survived.

**What let it in.** Listings were thought of as a cache, and so as needing no place in the write order. One that is
trusted instead of the pack is an index.

**Fix and test.** `WriteListings` commits before it writes. `TestListingWaitsForMovedChunks` in the store holds it.
