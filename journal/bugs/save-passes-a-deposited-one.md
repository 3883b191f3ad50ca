# A save showed ahead of an earlier one that had been deposited

**Found by** the simulator, once its excuse for passing a slow save was made strict.

**Symptom.** With a depot that was short of room, a program's file could show on another device before its earlier save of another, which had fitted.

**Cause.** That save had replaced a version before it left. Such a version counted as slow whenever any save was, and all that came after it as stuck behind it. Later changes pass those.

**Fix.** A replaced version is not slow if its successor is in the depot.

**Test.** `TestNoSavePassesADepositedOneWhoseForerunnerNeverLeft`.
