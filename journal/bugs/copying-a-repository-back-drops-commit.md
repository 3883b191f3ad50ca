# Copying a repository back dropped a commit

**Found by** a model testing the mount.

**Symptom.** After `cp -a stick/. project`, another device's commit was on no branch.

**Cause.** A unit's own files were exempt from the rule by their paths, whichever program wrote them. A save on the mount also replaced all their conflict copies.

**Fix.** Only a process that has read one of the unit's markers is exempt, and copies stay. The branch is kept as `main-conflict-from-…`. The copies are of single files: the unit does not conflict as a whole. A repository that is deleted first stays deleted, since a branch without its objects would only break the new one. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestCopyingARepositoryBackSparesACommit`.
