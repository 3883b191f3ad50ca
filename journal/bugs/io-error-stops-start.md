# One unreadable block stopped every start, and `export`

**Found by** the tester of disks.

**Symptom.** On btrfs, one rotten bit under the index's manifest, a segment or a pack gave "input/output error" for good.

**Cause.** Reads of single records took an error for damage. Reads of whole files returned it.

**Fix.** `disk.SalvageAt` reads around a bad block, and gives zeros for it. Every file of the store has checks of its own, so that is then the same fault as a silent flip.

That alone made a passing fault worse, as from a loose cable: see [passing-read-error-drops-last-copy](passing-read-error-drops-last-copy.md). So a segment of which no block can be read is still an error, which says what to do.

**Test.** `TestUnreadableBlockCostsOnlyWhatLayInIt`, `TestSegmentsThatCannotBeReadAtAllAreNotWrittenOff`.
