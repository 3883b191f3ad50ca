# A restore in a new circle gave a file a later name

**Found by** a model testing the operator's tools before 0.3.1. Release 0.3.0 does it too.

**Symptom.** A file had its mode changed, was renamed, and was deleted. After `init --new-circle`, `restore --at` to before all that succeeded with the second name. The bytes were right.

**Cause.** A new circle carries each past version under the name where it last stood.

**Fix.** A directory is not restored to a time before the circle began. The date of the first record says when that was.
The first patch refused only if a file of that time had been carried as history. That missed one which had since been moved out of the directory, and refused history from format 1 too.

**Cost.** Such files are restored by name, or with `restore DIR`.

**Test.** `TestRestoreGoesBackToNoTimeInAnotherCircle`.
