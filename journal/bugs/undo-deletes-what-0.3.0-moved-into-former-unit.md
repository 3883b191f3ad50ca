# An undo deletes what 0.3.0 moved into a former unit

**Open.** Found by a model's random restores in a circle with a device of 0.3.0. No fix has been tried.

**Symptom.** That device renames `D` to `D.app`, which is undone. It moves a file into `D`, and renames it again. The second undo exits 0, and the file is only in history.

**Cause (read).** To 0.3.0 `D` is plain after the first undo, so its move has no stamp. The second rename has one, so the undo takes `D` back whole, and nothing takes the move back. `surveyOlderMoves` refuses that shape only for 0.2.1.

**Test.** [Its script](../../test/known/testdata/undo-deletes-what-0.3.0-moved-into-former-unit.py) is expected to fail.
