# A restore left out `Cargo.lock` where a bare repository had been

**Found by** the tester of the last fixes for admins and `restore`. It came with 3f450008, and was in no release.

**Symptom.** `git init --bare` was run in a project by mistake, and its files were removed. Later, `rm -r` and `restore` of the project left out `Cargo.lock` and
`modules/web/yarn.lock`. The output named both.

**Cause.** `isBareRepository` asked whether the directory had ever had `HEAD`, `objects` and `refs`, so every later `*.lock` there passed for git's.

**Fix.** That commit is undone.

**Test.** `TestRestoreGivesBackTheLockFilesOfAFormerBareRepository`.

**Cost.** [The bug that it fixed](restore-brings-back-lock-of-bare-repository.md) is open again, and its test is a script.

**Left.** Read only: a directory that is named `*.git` and has ever had a `HEAD` still passes for a repository.
