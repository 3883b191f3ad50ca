# A lost file's rename outlived it

**Found by** the simulator, in seed 9200009970 of `mishap-three`.

**Symptom.** A rescued machine gave up a renamed file, which stayed listed and unreadable. Its user deleted that, which replaced only the rename. A second rescue found the bytes, and they showed under the earlier name.
It had been thought that the product struck the rename. The trace has the user's `remove`.

**Cause.** A move of a synced file needs no content, and only follows the file's edit. The waiver of that edit let it through.

**Fix.** Such a move or touch is based on the edit, so no waiver frees it, and it is waived along with it. That matters more now that a rescue waives in any circle: a rename over another file would have hidden the desktop's.

**Cost.** One lookup for a move whose edit is still pending. A member of 0.4.0 lists such a file as before.

**Test.** `TestALostFilesRenameWaitsWithIt` and `TestAFileThatASecondRescueFindsHasItsLastName` in `internal/replica`.
