# A device that was collecting said that the files were only on it

**Symptom.** A desktop that had saved nothing kept saying "N files only on this device".

**Cause.** A version that has come and awaits its commit is unsynced, and the verdict took all that is unsynced and not deposited for this device's alone.

**Fix.** What another member has written and still has counts as arriving. The verdict says that it is still being stored, and admins are not told of it.

**Test.** `TestWhatIsBeingCollectedIsNotOnlyHere`.
