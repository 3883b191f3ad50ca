# A deleted file came back under its old name

**Found by** the simulator: seed 400386862 on e6a4ab9.

**Symptom.** A file was renamed, and then deleted on another device. It ended under its first name.

**Cause.** That device had a checkpoint, and was fetching what it lists. The rename was pushed to it ahead of the edit, and a move shows by itself. So the deletion named only the move.

**Fix.** Such a file cannot be deleted, or have another moved over it, until its edit has come. The answer is `catching-up`. The simulator accepts that refusal only from a device whose status says so.

**Rejected.** A header cannot name the edit, since it lacks the check bytes. Refusing saves too would stop offline work, to spare a conflict copy.

**Test.** `TestFileIsNotDeletedByItsRenameAlone`. The seed passes on its commit with the fix.
