# A restore succeeded without a file of which history had dropped everything

**Found by** a model reading the manual's limits.

**Symptom.** A large deleted file left history for want of room, or was purged. `restore --at`, and the restore of its deleted directory, exited 0 without it. That could be a repository without its pack.

**Cause.** A restore walks the names in history, and a stub has none.

**Fix.** A directory keeps the lifetimes of such entries, up to 64. A restore to a time in one of them names the directory and fails. For a deleted unit it also follows the notes of the deletion, which name all that they took, so it notices what never came to this device.

A sweep then found a unit that had been moved before it was deleted and dropped (seed 73209473, which 0.4.0 fails too). Its lifetime was noted only at its last place. A directory's move now ends a lifetime at the first.

One time for the whole folder was the first idea. Devices drop temporary files that were never sent all day, so nearly every restore would have failed.

**Left.** The lifetimes are in the index. A device that has rebuilt that, or joined later, notices such a gap only in a unit.

**Tests.** `TestARestoreNamesADirectoryOfWhichHistoryHasDroppedAFile`, `TestARestoreToATimeNamesADirectoryOfWhichHistoryHasDroppedAFile`, `TestARestoreMissesAUnitThatWasMovedBeforeHistoryDroppedIt`.
