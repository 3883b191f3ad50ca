# Purged history came back as damage after a kill

**Symptom.** After `history --purge` and a kill, `verify` failed on past versions that no member could supply.

**Cause.** Only the index records that a version has expired, or that a cache has dropped it. A collection deleted the
packs and saved the index a quarter of a second later. A run that opened the older index vouched for content that was gone.

**What let it in.** The index counts as a cache of the segments, so nothing waited for it.

**Fix.** A collection saves the index between marking and sweeping. Earlier would miss what expires during the marking.
Calling no lost history damage after a kill would have cost no write, but would hide real damage and bring purged names back.
A disk that is too full for the index still sweeps first, and keeps the old window.

**Test.** `TestKillAfterACollectionLeavesNoDamage`, for a purge and for expiry.
