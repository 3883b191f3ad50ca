# A stale editor replaced an edit after a rename

**Symptom.** Found by the tester of the mount. An editor read `f`. Another device renamed it to `g` and edited it. The editor followed the
rename, and its save left no conflict copy.

**Cause.** What a program had seen was filed under the directory's id and the name, and no record meant up to date.

**Fix.** It is filed under the path and the file's id too, and a program is behind if any of the three says so. The records keep their
format, since each was a hash already. A conflict copy is not filed under the id, which it shares with its original. A path can lead to an
unrelated file of the device's own, so there a history with nobody else in it is enough, where a name's record must also be found in it.
Without that, swapping two directories made conflict copies on a single device.

**Test.** `TestSightingsFollowTheFileAndThePath`, `TestOneDevicesOwnWorkMakesNoCopies`.

**Cost.** Up to three records for each file opened, in memory and in `opened-2`, in one write. Overwriting another device's file unread, at
a path where a different one was read, makes a conflict copy.

Timed once against 0.2.0 on a busy machine, with all of this round's changes to the mount: making 3,000 small files took 2.55 s against 2.09,
reading them 0.58 against 0.45, and removing them 0.84 against 0.62.
