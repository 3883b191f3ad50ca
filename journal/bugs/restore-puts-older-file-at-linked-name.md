# Restoring a directory put an older file at a name that was last a hard link

**Found by** the tester of clients. 0.2.0 has it too.

**Symptom.** `d/a` was deleted, and later made a link to `d/m`. After `rm -r d; restore d` it had the bytes that were deleted first.

**Cause.** Deleting a link files no version under its name, so `lastDeleted` saw only the older file. The restore brought that back, and then found the link's name taken.

**Fix.** `lastDeleted` gives nothing if a linked file has both got and lost the name since. One that had the name at the same time does not count, for that was a conflict.

**Test.** `TestRestorePutsNoOlderFileAtALinkedName`. `TestRestoreKeepsAFileThatSharedItsNameWithALink` keeps the conflict's side.

**Cost.** One more lookup in the index for each deleted name. It was not timed.
