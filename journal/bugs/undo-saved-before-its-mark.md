# An undo was called saved before the mark that it showed by

**Found by** a model, by reading.

**Symptom.** An undo brought back a file whose bytes were only on other members. It showed once two of them had it, and was called saved. A power cut could then hide it until the device met a member again.

**Cause.** It showed by its firm mark, which was written only with a later commit.

**Fix.** The wait for such a change makes the marks durable before it returns.

**Cost.** One more fsync, for a change that shows without its bytes.

**Test.** `TestAnUndoThatShowsByItsMarkIsSavedOnlyWithThat`. It looks at the marks, and cuts no power.
