# An earlier version stood in inside a linked worktree

**Symptom.** Found by the tester of the fixes for git. As in [a repository](stand-in-in-repository-reverts-commit.md), but in a `git worktree`: git took the earlier version for an edit, and committed it.

**Cause.** Only a directory named `.git` marked a repository. A worktree's is a file.

**Fix.** No earlier version stands in below a file named `.git` either. Reads there fail until a holder is in reach.

**Test.** `TestNoEarlierVersionStandsInInAWorktree`.

**Left.** By reading, changes in a worktree outside its repository's directory are not ordered with the repository's.
