# Undelete by turns brought an older version

**Found** by a model testing 0.3.0 and its fixes.

**Symptom.** A file was deleted just after its last save, and that device was off. `restore` elsewhere exited 0 with the version before, in 3 of 3 runs.

**Cause.** A restore passes over versions that nobody holds, and trusted an absent author's stale report for that. A save that was deleted before it was deposited is in no label.

**Fix.** An undeletion does not pass over a last save whose author is a member that is offline. Counting every such version as out of reach was tried first, and made an undo wait for one that had been purged. The cost: until a lost device is evicted, such a file needs `--version`.
Once it is evicted, the version before comes back. That was in silence too, and is now listed as `beyond-history`, so the command fails.

**Test.** `TestAnUndeletionAsksForTheLastSaveWhileItsAuthorMayHaveIt`.
