# The first read after a link has dropped fails (open)

**Found by** the tester of the fixes for old stores. 0.2.0 has it too, and [an earlier fix](cp-skips-earlier-version.md) covers only reads that begin once the holders count as offline.

**Symptom.** The holders of an update go silent while A is fetching it. A `cp` or `get` that begins before A notices, which takes about 19 s, waits and then fails. The next gives the earlier version: 7 of 7 runs.

**Cause,** read from the code. The open picks the new version, since a holder seems to be in reach, and keeps it when the stand-in begins to apply.

**Fix.** None. Two were weighed, and neither was built. Changing versions under an open file would give a program bytes that match neither the size that it has seen nor those that it has read.
Fetching the whole file in the open would make every open of a large file wait for all of it. The error is true, and nothing is lost.

**Test.** `test/known/testdata/first-cp-after-link-drops-fails.py`, expected to fail.
