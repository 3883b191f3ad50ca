# A repository lost its order when it was moved into another

**Symptom.** Found by the tester of clients. On a slow link, a repository was moved into another just after a large commit, and got a branch. The other device had the branch without its commit.

**Cause.** Changes were grouped by their outermost repository, so the move began a new group.

**Fix.** A change belongs to every repository that it is in.

**Test.** `TestRepositoryKeepsItsOrderInsideAnother`.

**Left.** A commit on the mount does not follow objects that a `put` has just brought without their refs.
