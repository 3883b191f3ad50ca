# A saved rename was gone after a kill

**Found by** the simulator's scene `rename-with-its-mark`, once [an excuse](unsound-excuses.md) was narrowed. Random schedules had not shown it in 15,000.

**Symptom.** A device that held no content renamed a file that was still elsewhere, and was told that this was saved. After a kill the file had its old name, until its content came.

**Cause.** A store with no packs looks erased, and a start then gives no effect to the device's own changes that need content. Such a rename counted as one, though it never had any.

**Fix.** A rename or link that borrowed its bytes shows again at a start, as it does on a device that has packs.

**Test.** `TestSavedRenameOfAPlaceholderShowsAfterAKillWithNoPacks`, and the scene.
