# `gzip` deleted an edit that it had not read

**Symptom.** Found by the tester of clients. An edit arrived while `gzip` was reading the file, and went with its deletion.

**Cause.** An unseen version was put back only if the name was made again.

**Fix.** If the deleting process has itself read an earlier version, the unseen one stays at once, as a conflict copy. `rm` reads nothing,
and still deletes.

**Test.** `TestDeletionSparesWhatCameAfterTheRead`.
