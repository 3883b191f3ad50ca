# An open writer follows the synced name of a parted link

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes to the mount. 0.2.0 sends the bytes too. That they miss the ignored name came with 51ad2607.

**Symptom.** What a program writes to `p/.env` across the arrival of the rules is missing there, and is sent under the file's other name.

**Cause.** All the names of a file share a node on the mount, and one that is open for writing keeps its names whatever the folder says. Its save finds the bytes that it knew under the other name.

**Tried.** 369008a1 had the node take sides: it became the ignored file if a writer had that path open, and otherwise gave the name up. The kernel has one inode for both names and does not say which was opened, so that was a guess. It kept synced writes from every other device, if the writer [only read the ignored name](reader-of-parted-name-diverts-synced-writes.md), had both open, or [opened the synced one just then](open-right-after-copy-takes-wrong-name.md). It also missed an opener that had exited, [a file that was edited elsewhere](remote-edit-keeps-writer-on-synced-name.md), and macOS. It is undone.

**Test.** `test/known/testdata/parted-name-loses-open-writers-bytes.py`, expected to fail. `parted-link-mixes-its-writers.py` has both names open, and an opener that has exited.
