# An open writer follows the synced name of a parted link

**Found by** the tester of the fixes to the mount. 0.2.0 sends the bytes too. That they miss the ignored name came with 51ad2607.

**Symptom.** What a program writes to `p/.env` across the arrival of the rules is missing there, and is sent under the file's other name.

**Cause.** All the names of a file share a node on the mount, and one that is open for writing keeps its names whatever the folder says. Its save found the bytes that it knew under the other name.

**Fix.** When a name becomes an ignored copy of such a file, the node takes sides (`mount/parted.go`). It becomes the ignored file if a writer has that path open, or if the kernel knows no other. Otherwise it gives the name up.

**Test.** `TestWriterStaysWithItsNameWhenRulesPartALink`.

**Left.** The kernel has one inode for both. So if both names are open for writing, all the writes go to the ignored one. If both are known and the opener's files cannot be seen, as on macOS or once it has exited, they go to the synced one, as does a save in the moment of the parting.
`test/known/testdata/parted-link-mixes-its-writers.py` shows both names open, and an opener that has exited. To choose the ignored name whenever the opener is gone would only misplace the writes of one that opened the synced name.
