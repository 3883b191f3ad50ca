# An edit missed a rename over an existing file

**Found by** the tester of the mount.

**Symptom.** While `draft` was open on A, B renamed it over `final`. A's edit came back as `draft`.

**Cause.** Such a rename is a save of the target, so that editors keep a file's identity. The source's id then has no name.

**Fix.** That save also replaces the source's version, and history records which version replaced which. `Tree.HeirOf` follows those to a version of another file with the same bytes, and the open file's saves go there.
No format changes. An editor's backup is not followed once its name has a new file.

**A wrong guess.** The first version went by `Superseded`, which is not set on a version that history keeps.

**Left.** See [open-file-misses-rename-without-history](open-file-misses-rename-without-history.md).

**Test.** `TestOpenFileFollowsARenameOverAnother`.
