# Export of a killed home that had lost its newest segment looked like success

**Found by** the testers of the later fixes, as a lead.

**Symptom.** A device was killed within 15 s of an unsynced save, or within 1 s of a synced one, and its newest segment was then lost. `export` left the save out, and exited with 0.

**Cause.** A lost segment shows in the saved index, in the file `synced` or in a later segment. None of those had been written yet.

**Fix.** An empty file is named after the last segment that has been committed. If that segment and all later ones are gone, and no clean stop has saved the index since, `export` fails after writing what it has, and `init --new-circle` warns.

**Not chosen.** Taking chunks that no version uses for evidence. Any kill during a write leaves some.

**Left.** A segment that has [only lost its end](cut-segment-goes-unnoticed.md).

**Cost.** One file is made and one deleted for each segment, with no fsync.

**Test.** `TestExportSaysThatAKilledHomeHasLostItsNewestSegment`.
