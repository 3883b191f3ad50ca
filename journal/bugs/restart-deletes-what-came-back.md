# A restart deleted a file that had come back

**Found by** the tester who checked a record of requests.

**Symptom.** A renamed file came back, after the circle had deleted it under its other name. The device was killed and started, and deleted it everywhere.

**Cause.** The replay showed the carrier before the deletion took effect, and so ran `strikeCarriers` again.

**Fix.** See [the other fault of that search](deleting-a-duplicate-deletes-both.md).

**Test.** `TestRenameThatComesBackOutlivesTheFilesOtherName`, which also rebuilds each index.
