# An undo deleted what 0.3.0 had moved into a former unit

**Found by** a model's random restores in a circle with a device of 0.3.0.

**Symptom.** That device renames `D` to `D.app`, which is undone. It moves a file or directory into `D`, and renames it again. The second undo exited 0, and what was moved was only in history.

**Cause.** To 0.3.0 `D` is plain after the first undo, so its move has no stamp and keeps the id. The second rename has one, so the undo took `D` back whole, and nothing took the move back. An undo goes by files where the device made a unit of a plain directory, but looked for that only at the directory's first stamp.

**Fix.** It also does so at a later stamp, if the directory had no marker before the changes, and one of those is a move with no stamp.

**Left.** If 0.3.0 moved a directory out instead, the undo fails once, saying that the unit has changed meanwhile. A second run completes it.

**Test.** `TestAnUndoPutsBackWhatWasMovedIntoAFormerUnit`. Nine kinds of move and edit came back beside a real 0.3.0.
