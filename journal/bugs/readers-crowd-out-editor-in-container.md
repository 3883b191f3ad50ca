# Many readers made a device in a container forget an editor

**Found by** the tester of the mount.

**Symptom.** An editor on the host read a file, and then forty other processes did. Its stale save replaced another device's edit, with no conflict copy.

**Cause.** The mount kept 16 lock owners for each name, and dropped the oldest.

**Fix.** One that is dropped sets one of 4,096 bits instead, kept for the latest version and for all earlier ones. A larger list was turned down: nothing says when a reader has ended, so any bound can be passed.

**Cost.** Up to 1 KiB for a name with over 16 readers. A program that overwrites such a file without reading it may share a stale reader's bit, and then makes a conflict copy that was not needed.

**Test.** The last save in `TestStaleSavesFromOutsideTheDevicesContainer`.
