# An undo listed a file under a name that it did not get

Found by the simulator, in seed 8600046834.

**Symptom.** One device saved a conflict copy, while another renamed it. A third's edit was undone. The list had the copy's name, and the bytes came back under the new one.

**Cause.** Saving a copy gives it its name, and counts as a rename. `restore` took another device's rename to stand only if its count was higher. In a tie the folder goes by time.

**Fix.** The list asks `heads.most`, as the folder does.

**Test.** `TestUndoListsAFileByTheLaterOfTwoRenames`.
