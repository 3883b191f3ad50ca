# An undo left out a side that the thief had made the same as the other

**Found** by a model that tested restore and undo on real devices.

**Symptom.** After `rm -rf .git*/*`, the undo exited 0 with one side of two.

**Cause.** One of two equal sides is ended as spare. An undo took every ended directory to live on in a copy.

**Fix.** If that side, or another of its name, rested on the device's changes when it was dropped, its state before those returns in a new directory. That has the state's line, by which a second undo knows it. It stands where it did among its rivals, less a nanosecond: the first try gave it the name in 1 seed of 10, where it had lost a tie by its id. It does not take the name from a side that others have worked in since.

**Test.** `TestUndoBringsBackASideThatWasMadeSpare`.
