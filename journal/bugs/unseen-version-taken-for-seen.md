# A stale buffer replaced a version that nothing had read

**Symptom.** Found by reading. A save from a stale buffer left no conflict copy in two cases: another program, such as
a watcher, opened the file after the editor had emptied it; or a `chmod` or `touch` came between the other device's
edit and the save, and the mount then forgot the inode.

**Cause.** Any open for reading counted as seeing the stored version, even when it could show only the unsaved writes.
And whether bytes were another device's was judged by the author of the newest version, which a change of attributes
makes this device.

**What let it in.** The tests had one program at a time, and changed attributes only just before the save.

**Fix and test.** Opening a file with unsaved writes records nothing. Where programs here know other bytes, the mount
looks back through the versions with the present ones for another author. The "watched" case of `TestStaleBuffer` and
`TestChangeOfModeDoesNotHideAnUnseenVersion` hold it.
