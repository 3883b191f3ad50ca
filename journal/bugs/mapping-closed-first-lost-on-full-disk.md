# A write through a mapping is lost on a full disk

**Found by** the tester of clients. **Not fixed.**

**Cause.** Pages that the editor has no room for wait in `openFile.backlog`, in memory, and a kill loses them. The program has closed the file, so no call is left to fail.

**Design, untried.** Reserve room for the file when it is opened for writing and may be mapped, or refuse that with `ENOSPC`. Writing the backlog to the store's reserve would save only small changes. Either changes what a full disk allows, and needs a tester.
