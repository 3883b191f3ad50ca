# Deleting an edited file on a full disk freed nothing

**Found by** the tester of disks.

**Symptom.** A file of 60 MB had one line appended. Deleting it on a full disk freed nothing.

**Cause.** Only the version that the deletion named was purged. The one before held nearly all the same chunks.

**Fix.** If nothing is left of the file, its past goes, on that device alone. That was too much, and was [narrowed](delete-on-low-disk-erases-protected-version.md). Deleting one side of a conflict still purges only that side.

**Cost.** That device cannot restore the file's earlier versions. The others keep their own history.

**Test.** `TestDeletionOnAFullDiskTakesTheEarlierVersionsAlong`.
