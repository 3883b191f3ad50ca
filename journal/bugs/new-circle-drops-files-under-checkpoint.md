# A new circle dropped the files under a half-taken checkpoint

**Found by** the tester of circles.

**Symptom.** A stale laptop took a checkpoint, and was cut off before what that lists had come. It showed its 300 files. After `init --new-circle` the folder was empty.

**Cause.** The old folder took every version that a checkpoint replaces for gone, though the doomed ones stay until their successors are here.

**Fix.** A real replica [replays the old index](join-again-loses-file-with-held-deletion.md). A salvaged replica that rebuilt its index did not stage what a checkpoint brings, and now does, or an absent successor would have taken the name.

**Test.** `TestNewCircleKeepsWhatAHalfTakenCheckpointDooms`.
