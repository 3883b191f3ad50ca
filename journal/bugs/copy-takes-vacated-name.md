# A conflict copy took a name that had just been vacated

**Symptom.** In the random test of three devices, removing a file sometimes left a file of that name, with
other bytes. Nothing was lost, but a second `rm` would have deleted a version that nobody had looked at.
The first case came at seed 111. With that fixed, about one seed in 1,700 still failed.

**Causes.**

1. A copy whose usual name belonged to a real file was numbered, and dropped its number when that file went.
2. The deletion that holds a name empty can sit in one member of a merged directory. If that member had been
   deleted, and lived on only through the file being removed, it vanished and took the deletion with it.

**What let it in.** The written cases each had one conflict in one plain directory. Both bugs need a second
thing to have happened to the same name.

**Fix.** Copies avoid deleted names too. Removing or moving an entry first makes every member of its
directory stand in its own right.

**Tests.** `TestCopyYieldsToARealName`, and `TestHonestDevicesInAnyOrder`, which passes with `-seeds 20000`
and always runs the seeds that failed.
