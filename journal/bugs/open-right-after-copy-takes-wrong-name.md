# A parted name leads to the synced file while that is open

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes for copies and ignore rules. 0.2.0 parts nothing, and sends the bytes too.

**Symptom.** A program has a file's synced name open for writing when a copy's rules come to cover another. A line that is appended to the ignored name afterwards misses it, and is sent. With 369008a1, a line for the synced name could also go to the ignored one.

**Cause.** A node that is open for writing keeps all its names, as in [the bug of the open writer](parted-name-loses-open-writers-bytes.md).

**Fix.** Undoing 369008a1 ended the second half. That commit did not cure the first: an open that had waited for the parting went on with the node that it had already found.

**Test.** `test/known/testdata/open-right-after-copy-takes-wrong-name.py`, expected to fail.
