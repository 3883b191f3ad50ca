# Export gave a draft to only one of a file's hard links

**Found by** the tester of the fixes to joining again.

**Symptom.** `export` wrote a draft's bytes under one name and the old bytes under the other, and exited 0.

**Cause.** A recovered draft had one path.

**Fix.** One that takes its file's place has all of the file's names.

**Test.** `TestExportHasADraftUnderEachLink`.
