# An undo that repeated deleted what the owner had restored

**Symptom.** Found by the tester of commands. The owner undid a lost laptop, and restored two files that were her own work. When a
member came back the undo ran again, and deleted both on every device.

**Cause.** A restored version named its first writer as its origin, and an undo holds that writer to account. The earlier put-back
had been replaced by an honest device, so nothing counted as lost, and the file was struck as the thief's.

**Fix.** A restore is its user's own save. A file's has no origin. A directory's needs its stands, so it keeps an origin with no
author (`Meta.adopt`). The origin that 0.2.0 gives a restored file is ignored too (`Meta.debtor`). The simulator's `mayUndo`
allowed the loss, and now refuses any victim that is another device's own save.

**Test.** `TestNoUndoTakesBackARestore`.

**A wrong step.** At first such a version also stopped passing on its origin's id. That id breaks ties between sides saved at one
instant, and `TestLongWorkGoesInShortSteps` saw a file and its copy change places. **Cost.** A thief's bytes stay if the owner
restores them by mistake. A directory restored by 0.2.0 cannot be told from an undo's work, and an undo run on 0.2.0 still takes
back that release's restores.
