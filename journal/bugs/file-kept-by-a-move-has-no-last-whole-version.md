# A file that only a move kept had no last whole version

**Found by** the simulator, in seed 26328011244 at 0.4.0.

**Symptom.** A device let go of a file's old bytes while the new ones had yet to come. Both holders of those then lost their disks.

**Cause.** The file had been renamed and deleted apart, so only the move held its bytes once the deleted edit had expired. Only an edit could be kept as a file's last whole version.

**Fix.** A move that an edit has replaced can be kept too, if no edit is whole. An edit goes first, since a metered device can hold a move without its bytes.

**Test.** `TestAFileThatOnlyAMoveKeptStaysUntilItsSuccessorIsWhole`.
