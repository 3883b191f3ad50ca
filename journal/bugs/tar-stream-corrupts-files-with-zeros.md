# GNU tar misread files with runs of zeros

**Symptom.** Found by the tester of commands. `GET /v1/tree | tar x` gave a disk image of the right size and wrong bytes, with
exit 0.

**Cause.** The stream's extents were exact to the byte, and GNU tar reads each in whole blocks of 512. The tests had only aligned
ones.

**Fix.** `storedExtents` widens each to whole blocks.

**Test.** `TestTarProgramsReadFilesWithRunsOfZeros`, with drawn files, GNU tar and bsdtar.
