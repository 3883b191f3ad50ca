# The mount is empty for a moment after an index is rebuilt

**Found by** the tester of the core, with a load that flips bits.

**Symptom.** A running device found its index damaged, and rebuilt it. All that time the mount point listed as empty, and synced files gave "not found".

**Cause.** `up` closes the device and starts it again, and closing unmounted.

**Narrowed.** On Linux the mount now stays through the rebuild with nothing serving it, so programs get `ENOTCONN`. The bare directory shows only between the unmount and the new mount,
however large the folder is. With 30,000 files on a busy machine, that went from 0.78 s to 0.05 s. `TestMountGivesErrorsWhileTheIndexIsRebuilt` shows it.

**Open.** That moment is left, and so is the whole of a restart for new keys or for the index of ignored files. Three ways were weighed, and none was built:

- Mounting over the dead mount. `fusermount3` must examine the mount point first, and a dead one gives errors.
- Handing the kernel's connection to the new device. The kernel keeps node numbers and open files of the old one, and each would have to be refused or mapped, or a program could reach the wrong file.
- Making the bare directory unreadable. `fusermount3` must be able to enter it, so names would still be "not found", and root would still list it.

**Later.** See [one core for every mount](../mount-core.md).
