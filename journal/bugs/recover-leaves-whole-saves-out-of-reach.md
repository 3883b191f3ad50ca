# `recover` left whole saves out of reach

**Found by** a model reviewing the design.

**Symptom.** A program saved a video, which never reached the depot, and then some notes. The notes were whole on the heir's disk, and no command gave them.

**Cause.** They follow the video, and [letting them take effect lost data](recover-deletes-a-file-whose-successor-never-came.md).

**Fix.** `recover` copies the last such save of each file to `Recovered from NAME`, and still fails naming what is missing. Copies beside the files were rejected, since one in `.git/refs` is a branch. A second run adds no copy that is there, and replaces nothing.

**Cost.** A new directory. A repository's or database's files there are only those that changed. Moves and deletions that wait are not applied.

**Test.** `TestRecoveryCopiesWholeSavesThatCannotShow`.
