# A hook that touches the message takes another device's

**Found** while testing [the fix for a hook that appends](hook-appends-to-other-devices-message.md). It is open, and that fix did not cause it.

**Symptom.** Another device's `COMMIT_EDITMSG` arrives during a commit, and a hook then runs `touch` or `truncate` on it. The commit gets the other's message.

**Cause.** The change goes to the folder's version, and the result is then the last that this device has saved.

**Tried.** Giving every open the program's own version mends `truncate`. But `touch` then fails with `ESTALE` as it sets the times of a version that has been replaced, and so does the commit.

**Script.** hook-touches-other-devices-message.py.
