# Moving one's own conflict copy over the file only swapped the sides

**Found by** the tester of the mount.

**Symptom.** On the device whose edit had become the copy, `mv 'f (conflict ...)' f` left the other side as a new copy, unless `f` was read first.

**Cause.** The mover last knew `f` as its own edit, and so counted as a stale editor.

**Fix.** Moving a conflict copy over its file chooses a side. It is not stale if the version that the mover knows is that copy. One who has read the other side, and has missed a later edit of it, is still caught.

**Cost.** The side that was never read goes to history, as it does with `lockbox mv`.

**Test.** `TestMovingOwnConflictCopyOverTheFileEndsTheConflict`.
