# In a container, another program's read excused a stale save

**Found by** the tester of situations from the field.

**Symptom.** With the device in its own pid namespace, an editor on the host replaced an unseen edit after `grep` had read it.

**Cause.** FUSE gives pid 0 for every caller that the device cannot see, so they were all one program.

**Fix.** `FLUSH` carries a lock owner, which differs between living processes. The mount now asks for it also when such a caller only reads, and notes which version each owner closed. A save may come before the close,
by `fsync`. So the version that was emptied, replaced or moved aside is remembered, and is put back as a conflict copy if the closer knew only an earlier one. It is in `mount/strangers.go`.

Letting no read by pid 0 count was turned down: every edit that follows another device's would make a conflict copy.

**Cost.** One more request for each file that such a caller reads. The kernel reuses lock owners, so a new process can inherit a dead one's old version, and make a conflict copy that was not needed.

**Left.** An owner has no parent, so a stale `buffer=$(cat f)` or `mv` is not caught after another's read. Owners change with each mount, so a restart forgets them. Such callers' copies are not held for their rules.

**Test.** `TestStaleSavesFromOutsideTheDevicesContainer`.
