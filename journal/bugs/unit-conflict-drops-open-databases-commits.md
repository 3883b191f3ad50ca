# A unit's conflict parted an open database from its log

**Found by** a model testing the clients, in 5 of about 750 random histories. Release 0.3.0 has it too.

**Symptom.** A program kept a WAL database open in a bundle, which then had a conflict. A second program read the database without the first one's synced commits. Whichever closed last dropped the other's, on every device and with no conflict copy.

**Cause.** A conflict copies the side into a directory with a new id. The database's node was found there by its identity, but its logs are in no version, and stayed under the old directory's node. So the second SQLite began a log of its own over the same bytes.

**First fix.** The database moved to the new directory's node with its logs. The tester then showed the rest of the kind: a new LevelDB `LOCK` was granted twice, and synced writes were lost. A file with unsaved mapped writes opened at its old size.

**Fix.** One directory has one node. If a file is open below it, a directory's node takes the id of the copy that replaces it, as one does that goes into a trash. Everything that only this device knows of stays where programs find it.

**Test.** `TestAnOpenDatabaseKeepsItsLogThroughAUnitsConflict`, `TestAnUnsavedFileStaysThroughAUnitsConflict`. Twenty variants also kept every commit on real processes: the other device commits, adds a file, deletes the unit or swaps in a copy, before or after, and the first program closes or dies.
