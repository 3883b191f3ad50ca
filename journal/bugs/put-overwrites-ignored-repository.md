# An untouched copy overwrote an ignored unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Newer work was lost, with no history.

**Cause.** A unit's items were weighed only by the importer of synced files.

**Fix.** An ignored unit is weighed whole too, and an ignored file in a synced one by itself. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestPutKeepsTheSidesOfAUnitApart`, `TestPutLeavesAnIgnoredFileOfASyncedUnitAlone`.
