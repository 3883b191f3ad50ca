# `sync -f` does not save open files (not fixed)

**Symptom.** The journal admitted it, and the tester of known limits showed it. `sync -f` succeeds, and an update to an open file is lost at
a kill just after.

**Cause.** The mount is never told. The kernel sends `FUSE_SYNCFS` only where `fc->sync_fs` is set, which its source does for virtiofs and
for file systems on a block device, and not for an ordinary FUSE mount. The helper's own `syncfs` showed the same from the other side: it
[waited for nothing](sync-misses-mapped-writes.md).

**Fix.** None. Mounting as `fuseblk` needs root and a block device. The only other way is to make every write durable before it returns.
`fsync`, `O_SYNC` and `lockbox sync` do reach the mount, and the update is drafted within five seconds.

**Test.** The script, which still fails.

**Later.** See [one core for every mount](../mount-core.md).
