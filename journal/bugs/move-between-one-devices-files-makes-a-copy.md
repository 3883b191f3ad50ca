# `mv draft final` made a copy of another device's `final`

**Found by** a model testing the fixes for stale saves. `edit-misses-rename-over-a-file` had begun to fail.

**Symptom.** One device had made both files. Another moved one over the other, and got a conflict copy, which 0.3.0 did not make.

**Cause.** [Every file is presumed to have been empty first](../stale-saves.md#no-excuses), and a move was judged as a save of its bytes.

**Fix.** That is not presumed if one other device wrote both files, and the target has had only one version. Nothing was written here, so no two edits compete.
The cost is that the target goes to history unread, as in 0.3.0 and as with `rm`, and the moved bytes then count as saved here. The target still stays as a copy if it has been edited, if the moved bytes are from any other device, or if the mover had found the name empty.

**Test.** `TestMovingOneOfADevicesFilesOverAnother`.

**Since then** the exception has gone, and [every such move keeps a copy](unread-file-is-replaced-with-no-copy.md).
