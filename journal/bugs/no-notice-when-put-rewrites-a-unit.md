# No notice told of a large put in a unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Another device overwrote 300 photos, and no `mass-change` came.

**Cause.** The `put` made a new directory. The old files were deleted by a chore, often this device's own.

**Fix.** Those that are not the same in the new directory count as changed by its author.

**Test.** `TestAPutAnswersForJustTheFilesThatItChangesInAUnit`. In it the author does the chore first, so before the fix it fails only for the unchanged file.
