# `export` overwrote edits to an earlier copy

**Found by** a model reading the fix of the same loss in `get`.

**Symptom.** A file is exported, edited and exported again. The edit was gone, with no word.

**Cause.** Only a unit was compared with history before it was replaced.

**Fix.** A plain file is too: it is replaced only if `get` has noted it so, or if it has the bytes and time of a version in history. Any other is kept beside. The cost is a spare copy of an untouched file whose version has left history.

**Not chosen.** Notes, as `get` makes them: `export` never writes to a home, which may be a backup.

**A regression.** The fix also set aside an empty file, such as `mktemp` makes for the export. The full checks found that, in a test of upgrades. One with no SQLite log is now replaced.

**Tests.** `TestExportKeepsEditsToAnEarlierCopy`, `TestExportSetsNoEmptyFileAside`.
