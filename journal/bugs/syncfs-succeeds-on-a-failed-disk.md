# `syncfs` succeeded on a failed disk

**Symptom.** A program wrote to the mount, the home's disk failed, and `syncfs` returned 0. So it did after the device had stopped for that fault.

**Cause.** `FS.SyncAll` had no result, since the kernel drops an error in the answer to [the bell](../hearing-syncfs.md). That was taken for a limit.

**Fix.** Since Linux 5.8, `syncfs` also reports any page of the mount that could not be written back. So when a sync fails, and before a failed device unmounts, a helper dirties a page of a hidden file, and the mount refuses it. The call gives `EIO`. Nothing is added while the disk works.

**Left.** A device that is killed can do nothing, and a `syncfs` on its dead mount returns 0, by reading. Its writes are then in the kernel's cache of the home, so only a power cut soon after loses them.

**Test.** `TestSyncfsFailsIfTheDiskHas`.
