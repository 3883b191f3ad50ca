# git dropped another device's edit in a working tree inside a bare repository

Found by a model testing the fix for [`git init`](git-init-commits-deleted-config.md), which caused it. No release did it.
After `git clone --bare URL p; git -C p worktree add main`, B edited `p/main/f`. On A, which had not read that, `git reset --hard`, `git checkout -f` or `rm f; git checkout f` left B's edit only in history. In an ordinary clone it stays as a conflict copy. A project that had once been a bare repository by mistake lost an edit in the same way.

**Cause.** git owed nothing for any file that was deleted below the top of a repository. That was meant for the repository's settings, but a bare one can also hold its user's files.

**Fix.** In a repository that is not called `.git`, only what git owns, and its settings, count as the repository's (`unit.Kind.OnlyHouses`).

Two other rules were turned down unbuilt. Owing only what git itself has deleted would miss `rm f; git checkout f`. Asking that the whole repository has gone would still drop the edit when the clone and its working tree are made afresh.

**Test.** `TestGitKeepsAnUnreadEditInAWorkingTreeInsideABareRepository`.
