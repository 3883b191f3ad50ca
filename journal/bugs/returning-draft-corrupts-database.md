# A draft that went beside its database left the log behind

**Found by** the tester of the mount, in [an earlier fix](returning-draft-replaces-file.md).

**Symptom.** A database with a write-ahead log and `synchronous=OFF` was open when its device was killed. After an eviction and a new join it was malformed on every device.
With `NORMAL`, the latest commits were in an `unfinished` log that had no database of its name.

**Cause.** Each draft was placed by itself. The database's went beside its file. The log's was of a new file, so it took its name, and met a database from before the last checkpoint.
Damage, a truncated log and another device's change could part the two in the same way.

**Fix.** If either goes beside its file, both do, under names that belong together. The folder keeps the pair that it had. A log's draft says which database it is for, and if that has no draft it is copied from history.
Both are saved before either draft is removed. Damage to either sends both beside, as does a draft that cannot be read at all, which may be the other one.

**Wrong guess.** The log seemed to have been saved as a version after the checkpoint. Its history showed that it was a draft too.

**Cost.** More commits come back in the copy, and not under the database's name. A pair's drafts are read twice at the start.

**Left.** A log's draft of 0.2.0 does not name its database, and is given the present one. A database whose log has no draft goes beside alone; the folder's own pair then has every commit.

**Test.** `TestDraftsOfADatabaseAndItsLogGoTogether`.
