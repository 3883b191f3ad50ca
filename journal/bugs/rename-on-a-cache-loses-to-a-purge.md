# A purge freed a file that a cache had renamed

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** A cache moved a file that it lacked, while the holders deleted it and purged. The file was listed with no bytes.

**Cause.** A purge took a deletion for final, though a member had yet to hear of it.

**Fix.** A purge spares a deleted version that some member still lists without its content, and says so. Not covered: history that expires by age or size, history turned off, and a full disk. Sparing there would let one cache in a drawer pin every deleted file. [That loss is told](cache-rename-loses-to-purged-deletion.md).

**Cost.** While a cache is off, a purge may not free deleted files.

**Test.** `TestAPurgeSparesWhatACacheMayHaveRenamed`.
