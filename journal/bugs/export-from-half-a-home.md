# Exporting a half-refilled home looked like success

**Symptom.** Found by reading. A home was erased, started alone, given one file and stopped. `export` wrote that file and exited 0, with no word of the rest.
It also made its top directory readable by other users, which the mount never is.

**Cause.** Export reads whatever is on the disk, so that a removed or stranded device can still be emptied, and for that it skipped every doubt.

**Fix and test.** It still writes all that it has, and then fails if the home had not caught up. The top is private. `TestExportSaysThatAHomeHadNotCaughtUp`.
