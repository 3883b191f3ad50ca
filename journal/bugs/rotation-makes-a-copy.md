# Rotating another device's file made a copy of it

**Found by** a model testing the fixes for stale saves. `renamed-backup-takes-new-file` had begun to fail.

**Symptom.** `mv log log.1; echo new > log` kept the old bytes twice, which 0.3.0 did not if they were the file's only version.

**Cause.** A move to any backup's name was judged at the next save, since that may leave the backup as this device's work. For a name such as `log.1`, only a save by the same process does.

**Fix.** Otherwise a file's only version is judged when it is deleted or replaced under its new name. It still never leaves the folder unread.

**Test.** `TestARotatedFileIsCopiedOnlyIfItGoesUnread`.
