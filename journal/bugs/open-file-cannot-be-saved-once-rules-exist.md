# With ignore rules, an edit could not revive its directory

**Symptom.** Found by the tester of the mount. Another device put a link in the place of an open file's directory. In a folder with rules,
every save failed with `ENOTDIR`, and a restart lost the edit.

**Cause.** Choosing a side turned the directory's id into its last path, which now led through the link.

**Fix.** Such a path counts as empty, and the synced side revives the directory by its id, as it does without rules. An ignored file has no
such way, and is [rescued](open-ignored-file-lost-with-its-directory.md).

**Test.** `TestClosedFileOutlivesItsDirectory`.
