# `git status` with Git LFS took the name from a commit

**Found by** a model testing 0.3.0. Its area was real work with programs.

**Symptom.** `git log` lacked the other device's commit.

**Cause.** Git LFS makes and deletes files in `lfs/tmp`, which counted as work.

**Fix.** They are scratch. A large file that is added is so written to both replicas in turn.

**Test.** `TestWorkApartLeavesWholeSides`, "a look with Git LFS".
