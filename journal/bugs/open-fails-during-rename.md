# Opening a file failed while it was being renamed over

**Symptom.** With the daemon slowed by the race detector, go-fuse's `OpenSymlinkRace` got "stale file
handle" from `open`.

**Cause.** The kernel looks a name up and then opens the inode, and a rename can come between. The
mount answered `ESTALE`, which the kernel hides by trying again, but only once. A second rename in the
second gap reached the program.

**What let it in.** Versions replaced from another device already had a fallback for the second try.
Files replaced by a local program were thought to be gone, and were left out of it.

**Fix.** The second try opens the version that was looked up, from history, whoever replaced it.

**Test.** `TestOpenWhileRenamedOver` in `internal/mount`.
