# Viewing a file displaced a unit's edits

**Found** by a model testing 0.3.0.

**How it showed.** One device edited a file of a unit. Another, apart, opened it in vim and quit. That made a conflict, and the viewer's side took the name.

**Cause.** vim makes a swap file and deletes it. Those are two changes, and nothing saw that they led back to the common state.

**Fix.** A side whose seal is that of a state from which the other has gone on, and which has no later version, is copied under that state's line. The other side then ends it like any earlier state.
The sum alone would not do, since it covers neither modes nor the bytes of an index.

**Left.** It needs the version that sealed the common state. If that was a note and history is off, or the state is from 0.3.0, there is still a conflict.

**Tests.** `TestASideThatOnlyMadeAndDeletedAFileYields` and `TestASideThatOnlyChangedItsIndexIsKept`, in `internal/replica`.
