# A branch in a repository's first packed refs was lost to another device's `put`

**Found by** the tester of the clients, past [the fix for packed branches](put-of-packed-branch-hides-commit.md).

**Cause.** A packed branch gets a file if it has moved since the copy's last `packed-refs`. With no such note, the put was taken for the repository's first, and no branch got one.

**Fix.** A copy that has had the repository's `HEAD`, and no `packed-refs`, had packed nothing. Each of its packed branches is then new.

**Test.** `TestPutHidesNoBranchOfAFirstPackingOrBelowADirectoryCalledRefs`.
