# A write that was refused stayed in the kernel's cache

**Found by** the tester of the clients, in the fix that refuses a reader's checkpoint.

**Symptom.** After `sqlite3` had read a database that another device was writing, the mount showed a first page that no version has, and `cp` made a malformed copy.

**Cause.** The kernel copies a write into its cache before it asks the mount, and may keep a whole page when that fails. Every later open kept the cache.

**Fix.** After any write that fails or is short, the mount has the kernel drop the file's pages. That notice cannot be sent from a request, so later opens of that inode keep no cache either.

**Cost.** Such a file is read afresh at each open, until the kernel forgets its inode.

**Left.** A handle that is already open can read the refused bytes in the moment before the notice.

**Test.** `TestRefusedCheckpointLeavesNoPageInTheCache`.
