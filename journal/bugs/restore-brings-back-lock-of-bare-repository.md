# A restore brings back the lock of a bare repository

**Open.** Found by the tester of the fixes for restore. 0.2.0 has it too.

**Symptom.** After `git init --bare d/s`, a push, `rm -r d` and `restore d`, `HEAD.lock` is back and the next push fails. One named `s.git` is fine.

**Cause.** `inGitDir` knows a bare repository by its name.

**Tried.** 3f450008 also took any directory that has had `HEAD`, `objects` and `refs` for one. That fixed the script, but
[left out a user's `Cargo.lock`](restore-drops-lock-file-of-former-bare-repository.md) where a repository had once been. A missing file is worse than a stale lock, so it was undone.

**Not tried.** Asking whether the three were there while the lock was.
