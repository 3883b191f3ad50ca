# An offline cache could not rename a file that had outlived its deletion

**Found by** the tester of the record of clients' requests, whose load met it some 500 times. 0.2.0 has it too.

**Symptom.** One device deleted a file while another renamed or linked it. From then on `mv`, `ln` and `chmod` of it gave `EHOSTDOWN` on a cache that was offline, and everywhere if its content was lost.

**Cause.** Only a move keeps such a file, so a change to it is written as an edit, and `RequireWhole` exempted only echoes. [An earlier fix](cache-keeps-a-removed-link.md) had made these edits firm at once, but left that check.

**Fix.** Such an edit needs no content, unless it also replaces other bytes. A move over another file still fetches first.

**Test.** `TestOfflineCacheRenamesAFileThatOutlivedItsDeletion`.
