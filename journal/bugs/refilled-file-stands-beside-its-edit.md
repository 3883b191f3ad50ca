# A file that was put back in a moved directory stood beside its own edit

**Found by** the simulator: seed 7340060701 at 78eafea4. A model traced it.

**Symptom.** One device moved a directory, a second deleted it, and the first put its files back. A third had edited one of them apart. The two then conflicted, and the old bytes could keep the name.

**Cause.** What is put back is a new version, which the edit does not replace. Only a deletion that came later took it away again.

**Fix.** An edit that comes later does so too, unless the file that was put back has been changed since. The result is as if the edit had come first.

**Not covered.** It takes the mover, and the original in its history.

**Test.** The scene `refilled-file-edited-apart`.

## The mover's own edit

Seed 7600010342 at de8bb129 showed the same where the mover had made the edit, and its disk had then been put back from a backup. Only other devices' changes counted as coming after a refill. The old bytes stood beside the edit, or came back if that had been deleted. The mover's own now count too.

**Test.** `TestARefillGivesWayToItsAuthorsForgottenEdit`.
