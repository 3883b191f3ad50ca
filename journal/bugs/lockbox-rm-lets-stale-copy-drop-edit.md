# `lockbox rm` lets a stale copy drop an edit

Found by a model testing the fixes to 0.3.0. After `lockbox rm -r site`, copying an older `site` back on the mount left another device's unread edit only in history. With the shell's `rm` it became a conflict copy.

**Cause.** Only the mount's own deletions recorded what they took unread.

**Fix.** The API tells the mount before it deletes (`BeforeRemove`). Each file of another device is owed, unless the API has served all of that version (`AfterRead`). At first it was owed even then, so a file that was read, deleted and made anew came back.

**Cost.** One more walk of what is deleted, and a few records for each such file. One more record for each version of another device that the API serves. It was not measured.

A device with nothing mounted at first kept no record. It now keeps the same one (`FollowCommands`, `TestADeletionWithNothingMountedIsRememberedAtTheNextMount`).

**Test.** `TestACopySparesAnEditThatACommandHasDeleted`, `TestWhatCommandsHaveReadAndDeletedStaysDeleted`.
