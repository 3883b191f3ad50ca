# The manual's steps deleted a submodule's commits

**Found by** a model testing 0.3.0. Its area was real work with programs.

**Symptom.** After settling a conflict, they were in no repository.

**Cause.** The steps fetched only the outer repository's refs, and then deleted the copy, with its `modules`.

**Fix.** They fetch each submodule too, stop at the first failure, and delete nothing. The user deletes the copy.

**Test.** `TestTheManualsStepsKeepASubmodulesCommits`.
