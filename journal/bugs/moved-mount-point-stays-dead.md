# A mount whose parent was renamed stayed dead

**Symptom.** Found by the tester of situations from the field. After a directory above the mount point was renamed, no inotify event came,
and `lock` left a dead mount.

**Cause.** The helper and the unmounting went by the path of the start. Since `sync` [waits for mapped writes](sync-misses-mapped-writes.md)
through the helper, it would have failed too.

**Fix.** The device holds the mount point's parent open, and asks the kernel for its path each time. Holding the mount's own root would keep
a killed device from ending.

**Test.** `TestMountFollowsARenameAboveIt`.

**Left.** The next `unlock` or start mounts at the path that it was given, and makes that again.
