# `put` replaced a commit in a repository below a directory called `refs`

**Found by** the tester of the clients, past [the fix for packed branches](put-of-packed-branch-hides-commit.md).

**Cause.** The repository was taken to end at the first `/refs/` of a ref's name, so the ref's base among the packed ones was not found.

**Fix.** Each `refs` in the name is tried, until one is in a repository that the copy has had.

**Test.** `TestPutHidesNoBranchOfAFirstPackingOrBelowADirectoryCalledRefs`.
