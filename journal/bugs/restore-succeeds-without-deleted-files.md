# `restore DIR` passed over what a mirroring script had deleted

**Found** by a model testing 0.3.0.

**Symptom.** A script saved one file and deleted twenty. `restore` brought back an older deletion in their place.

**Cause.** A deletion just after a save is [taken for tidying](../what-was-meant.md), and counted only if there was no other.

**Fix.** It also counts if it is the last change in the directory, and its program deleted no file of its own. That gives a state which existed, and no lock. The cost is a second run, if the older deletion was meant.
After a later save, such files could be a stale journal, which must not come back. Nothing tells the two apart, so they stay deleted. But if they went after what comes back, the command names them as `passed-over`, and fails. If nothing comes back, its error names the first few. The cost is that it also fails, having done what was meant, after a program has cleared away a file of an earlier run.

**Test.** `TestRestoreTakesBackAMirrorBeforeAnOlderDeletion`, `TestRestoreNamesTheLaterDeletionsThatItPassesOver`, `TestARestoreThatBringsNothingBackNamesWhatItLeaves`.
