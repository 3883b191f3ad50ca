# An edit missed a rename over another file, with no history or after a kill (partly open)

**Found by** the tester of the mount. It is what was left of [edit-misses-rename-over-a-file](edit-misses-rename-over-a-file.md).

**Symptom.** While `draft` was open on A, B renamed it over `final`. If A's history had forgotten `draft` by the next save, or A was killed first, the edit came back under the old name. Both texts stayed.

**Cause.** Only history says which file another was renamed over. The mount asked only as it saved, and the recovery of drafts never did.

**Fix.** The mount asks as the rename arrives, and the open file remembers the answer. A draft whose file has no name left asks too.

**Tests.** `TestOpenFileFollowsARenameThatHistoryHasForgotten`, `TestDraftFollowsARenameOverAnotherFile`.

**Still open.** Both at once: a kill, on a device whose history has forgotten the file. The script shows it. A draft has no field for the answer,
and a file with the same bytes may be an unrelated copy. With no history, an open file likewise follows only the first of two such renames.
