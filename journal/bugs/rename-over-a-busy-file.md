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

**The test then grew slow:** 103 s, and over eight minutes on a loaded machine. We suspected the reading of the name's history. A profile showed half of
both devices' time in `folder.records.slot`: most renames leave a conflict copy, and each use of a name reads all of its copies. The test now moves to a new name
after 25 renames. With the fix taken out, 1,000 such renames failed 3 runs of 5, so it makes 3,000, which failed 6 of 6. The old test failed 2 of 2.
The cost itself is still there: a name with hundreds of conflict copies takes tens of milliseconds to change.

**Second reading: it is as strict.** The calls and the assertions are the same. Each half of the fix was taken out by itself, and both tests ran five times on a busy machine.

| Taken out | Old test fails | New test fails |
|---|---|---|
| For the rename | 5 of 5, in 0.8–2.0 s | 5 of 5, in 0.9–1.8 s |
| For the unlink | 5 of 5, in 2.4–13 s | 5 of 5, in 3.0–18 s |

It no longer reaches a name with hundreds of conflict copies, of which the old test asserted only that the calls succeed.
