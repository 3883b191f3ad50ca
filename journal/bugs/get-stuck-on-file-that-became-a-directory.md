# `get` failed for good once a file had become a directory

**Found by** a model testing repeated `get`s.

**Symptom.** The local copy of the file was "in the way" at each run, so a backup made by `get` never had the directory. The same held the other way round.

**Cause.** `get` replaced only a file by a file.

**Fix.** What has been got or put at a name makes way for whatever the folder has there. A file goes as if another replaced it, so its edits are kept beside. A directory is always kept beside, since `get` deletes no plain file that nothing replaces. It gets an ignored name, as the rules may cover its files only under the old one.
Anything else is still in the way, and so is a link that the user has made. `export` has no notes to tell a copy by, and still refuses.

**Test.** `TestGetFollowsAFileThatBecomesADirectoryAndBack`.
