# `lockbox rm` lets a stale copy drop an edit

Found by a model testing the fixes to 0.3.0. After `lockbox rm -r site`, copying an older `site` back on the mount left another device's unread edit only in history. With the shell's `rm` it became a conflict copy.

**Cause.** Only the mount's own deletions recorded what they took unread.

**Fix.** The API tells the mount before it deletes (`BeforeRemove`). A command reads nothing, so each file of another device is owed.

**Cost.** One more walk of what is deleted, and a few records for each such file. It was not measured.

**Left.** A deletion while nothing is mounted leaves no record.

**Test.** `TestACopySparesAnEditThatACommandHasDeleted`.
