# An archiver's deletions overtook its archive

Recorded as a known fault of 0.4.0.

**Symptom.** `tar --remove-files` deleted its first files before the archive was saved, so other devices lost them while the archive had one copy.

**Cause.** A deletion follows its process's earlier saves, and an open file had none.

**Fix.** Before a process deletes a file that it has not made, what it has written to its open files is saved: a log under its name, and an unfinished file beside it.

**Cost.** A version for each such deletion that follows a write. An archive that a child compresses, as with `tar -z`, is another process's and is not covered.

**Tests.** `TestAnArchiversDeletionFollowsItsOpenArchive`.
