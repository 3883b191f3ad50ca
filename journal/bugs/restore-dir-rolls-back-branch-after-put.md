# `restore DIR` rolled a branch back after a `put`

**Found by** a model trying [another fix](restore-dir-misses-what-a-large-put-deleted.md) on a real repository.

**Symptom.** A local copy gets a commit and a `git gc`, and is put. `restore` of a directory above it then brought back the loose ref, which hides the packed one. The commit was gone from the branch on every device, with exit 0.

**Cause.** A program's file stays deleted if the operation that deleted it has also saved. But only the deletions of a unit's `put` name an operation, so they passed for a user's `rm`.

**Fix.** A save with no operation counts as part of one whose deletion was written in the same step. That also covers what release 0.3.0 has put.

| Also weighed | Against |
|---|---|
| Each deletion by its own time | Tried. A `put` of 3,000 deletions takes several steps, and only the first 123 were covered. |
| Compare the stamps | A deletion's stamp is on a note, which history thins. |
| Give the saves the operation | It mends no history, and a user's own file that such a `put` deletes would pass for tidying. |

**Left.** By reading: a step could end exactly between the last save and the first deletion.

**Test.** `TestRestoreRevivesNoRefThatAPutHasPacked`.
