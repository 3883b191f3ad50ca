# Joining again forgot what programs had seen

**Symptom.** Found by the tester of upgrades. An editor outlived its device's eviction and second join. Its save then replaced another
device's edit, with no conflict copy.

**Cause.** `opened-2` is sealed like the drafts, and was left under the old key too: see
[new-keys-destroy-drafts](new-keys-destroy-drafts.md).

**Fix.** The same.

**Test.** `TestSightingsOutlastJoiningAgain`.
