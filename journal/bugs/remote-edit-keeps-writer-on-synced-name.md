# A writer follows the synced name of a parted link that was edited elsewhere

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes for copies and ignore rules. 0.2.0 has it too.

**Symptom.** As in [the bug of the open writer](parted-name-loses-open-writers-bytes.md), but another device edits the file while it is open. The secret misses `p/.env`, and is sent under the other name.

**Cause.** The same. 369008a1 missed this case, since it knew a parted name by its having the bytes that the writer had opened.

**Fix.** None, now that 369008a1 is undone. Another attempt must pass this script too.

**Test.** `test/known/testdata/remote-edit-keeps-writer-on-synced-name.py`, expected to fail.
