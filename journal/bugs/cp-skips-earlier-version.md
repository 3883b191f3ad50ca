# The first cp of a file that has not arrived fails

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too.

**Symptom.** A mount is listed while new versions are being fetched, and their holders go off. `cp` then says "replaced while being copied", once for each file.

**Cause.** Whether a stand-in applies goes by who is in reach, and nothing tells the kernel when that changes. So `stat` found the inode that it had cached, and `open` another.

**Fix.** The kernel may not cache the name of a file that has a last whole version kept for it, in either state (`Replica.Wavers`).

**Test.** `TestFileIsTheSameToStatAndOpenWhenItsEarlierVersionStandsIn`.

**Cost.** A request for each use of such a name, until its content has come, and a look at two sets in memory for each other lookup.
