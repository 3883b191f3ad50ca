# A power cut left a new unit without its first files

**Found by** schedule 16109956 of `TestUnitsWithADepot`.

**Symptom.** A program built a bundle under another name and renamed it. The power went before any of that was saved. The bundle then had its name and its directories, and no files.

**Cause.** The headers had reached the disk, and the content had not. A replay has an unsaved change wait for its unit's own versions, but those of a basis have no stamp.

**Fix.** An unsaved founding also waits for its basis, and so does the rename that is a part of it.

**Test.** `TestAPowerCutLeavesNoNewUnitWithoutItsFirstFiles`.
