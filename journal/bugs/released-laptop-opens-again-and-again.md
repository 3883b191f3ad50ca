# A released laptop opened again and again

**Found by** a model testing the hubs. An evicted laptop was released, started and stopped. With no hub in reach, three exports in a row gave its files.

**Cause.** A removed device serves no files, so its unlock leaves the share on the disk for the `join` that follows. A lock or a join erased it. An export writes nothing to a home, so it did not.

**Fix.** A release gives the files once: an export that succeeds erases the share, and says so. One that fails can be repeated.
Erasing it when the device stops would break the manual's steps, which stop the device before `join`.

**Cost.** To export and then join takes two releases. A copy of the disk made while the share is on it opens, as does a home that is mounted read-only. Admins see such a device as not sealed.

**Test.** `ownerGetsIn`, in `TestAStolenDiskAndItsSecretOpenNothing`.
