# A checkpoint undid a deletion beside a new unit

**Found by** a model testing 0.3.0 and its fixes.

**Symptom.** Files that one device deleted came back with no conflict copy, if another made their directory a unit meanwhile, and the first stayed away until after a checkpoint. History off was blamed at first, but it shows with history on too.

**Cause.** The maker parks the deletions as late, copies its own side, and left a side that only deleted to its author. That hears of the founding under a checkpoint that has forgotten its strikes, and takes itself to be behind.

**Fix.** Whoever ends the directory first copies that side (`lateDeletions`). A deletion that is half delivered may so get a spare copy.

**Test.** `TestADeletionBesideANewUnitOutlastsACheckpoint`.
