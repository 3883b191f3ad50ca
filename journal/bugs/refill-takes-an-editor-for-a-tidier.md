# A refill kept a deleted file

Found by the simulator, in seed 8200042026.

**Symptom.** One device moved a directory, and a second deleted it. A third deleted a file in it, which a fourth had edited. The file came back, as it was before the edit.

**Cause.** A refill keeps deleted files if their deleter's later save went with the directory, since that save may have had their bytes. `staysDeleted` took everyone who had replaced such a file for its deleter, and so the editor too.

**Fix.** Only strikes and deletions count.

In seed 8600106373 the later save was a new subdirectory, which has no bytes. That no longer counts. Files in subdirectories never did.

**Tests.** `TestARefillLeavesADeletedFileOutThoughAnotherHadEditedIt`, `TestARefillLeavesADeletedFileOutThoughItsDeleterHadMadeADirectory`.
