# Export left out ignored files that were getting new keys

**Found by** the tester of upgrades.

**Symptom.** A device was killed just after `ignored/` had new keys. `export` wrote none of those files, and exited with 0.

**Cause.** Only the shared replica was asked to show its earlier tenures, and whether it was complete.

**Fix.** Both are.

**Test.** `TestExportHasTheIgnoredFilesThatAreBeingRekeyed`.
