# A new file rolled back one that had been renamed

**Symptom.** Found by the tester who checked a record of clients' requests. A saved `notes` as vim does, B renamed it to `done`,
and A made a new `notes` within a minute. `done` went back to the bytes before the save.

**Cause.** The vacancy of the editor's move outlived its use, and held for any later move of the file.

**Fix.** It holds only while the file is at the backup's name, by that very move: the count of moves must be the same. The name
alone would let a move away and back through.

**Test.** `TestNewFileLeavesAloneOneThatHasMovedOnFromItsBackupName`.
