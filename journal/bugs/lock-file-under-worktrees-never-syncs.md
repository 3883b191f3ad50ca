# A `Cargo.lock` under a bare repository's `worktrees/` never synced

**Symptom.** After `git worktree add worktrees/tree` in a bare repository, the tree's other files synced, and its `Cargo.lock` did not.

**Cause.** git keeps its own records of that tree in the same directory, and any name there that ended in `.lock` counted as git's lock.

**Fix.** Under `worktrees/` and `modules/`, only the names that git locks count. At a repository's top any name still does, since other tools lock there, and a lock that syncs blocks the other device.

**Left.** A file that was kept back stays ignored until `unignore`. A device of 0.3.1 still takes it for a lock.

**Test.** `TestAWorkingTreeUnderABareRepositorysWorktreesSyncsItsLockFile`.
