# A `put` of `packed-refs` undid another device's refs

**Found by** the tester of the clients.

**Showed.** Both sides had packed their refs. The copy's file took the name, so the other's tag was gone from git, and a branch that it had deleted and pruned was back without its commit.

**Cause.** `put` kept both files, and git reads only one.

**Fix.** `checkout.mergePacked` merges them by lines, from what the copy had when it last matched the folder, and deletes the conflict copy if nothing is left in it. A ref that the copy has only packed counts as unchanged.

**Wrong guess.** The mount's `MergePackedRefs` would not do: what a put keeps beside another version has no ancestor in common with it. Only the ledger knows the base. Both use `git.MergePacked`.

**Test.** `TestPutMergesPackedRefs`.

**Left.** If history has lost the base, both files are kept as before.
