# A purge erased another file's history

**Symptom.** Found by the tester of commands. Purging `draft` erased the versions of a file that had long been renamed from it.

**Cause.** `PastUnder` took all that `history` lists, which has the whole past of every file that ever had the name.

**Fix.** A file's path follows a directory's rule: versions that had the name, and those of files that are there or ended there.

**Test.** `TestPurgeLeavesWhatAFileBecameElsewhere`.
