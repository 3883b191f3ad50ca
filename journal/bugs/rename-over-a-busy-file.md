# Saving by rename could fail with "Stale file handle"

**Symptom.** In the outside check (seed 509), `mv` over a file on the mount failed with `ESTALE` while other devices
were editing that file. Nothing was lost.

**Cause.** When the target had changed since the kernel looked it up, the mount answered `ESTALE` so that the kernel
would look again. The kernel does that once in a call, and a second version arrived in between.

**What let it in.** Tests delivered one remote version at a time.

**Fix.** A rename or an unlink now takes the file that is there, as the repeated call would have. A version that no
program here has read still survives a rename as a conflict copy.

**Test.** `TestRenameOverAFileThatKeepsArriving`, whose rename loop failed every time before.

**Again, for the source.** The fix left out the file that is moved, so `mv a b` failed in the same way while others edited
`a`. The rename now moves the version that is there, and has the kernel drop the older inode from the new name.
`TestRenameOfAFileThatKeepsArriving` failed within seconds before.
