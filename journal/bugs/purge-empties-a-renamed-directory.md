# A purge emptied a directory whose rename was deposited

**Found by** a model testing [the fix for renames](deposited-rename-loses-its-bytes.md). 0.4.0 has it too.

**Symptom.** A laptop deposited a directory's rename, and was lost. The desktop, offline, deleted the old name, and purged or had a full disk. The directory came back empty, and the next purge freed its files.

**Cause.** The desktop spared only versions with stored content. The rename of a directory names nothing in it, so the refill needs the deleted directories' own versions, and those of empty files and links.

**Fix.** Whatever has been deleted is spared by the same rule as content.

**Cost.** With hubs, a purge keeps the names of deleted directories for as long as it keeps their files.

**Test.** `TestADepositedRenameOfADirectoryKeepsItsFiles`.
