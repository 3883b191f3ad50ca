# A witness offered neither a file's old version nor its new one

**Symptom.** Found by reading, and confirmed by a test. A witness had a file's first version on disk, only the envelope of the second, and the third waiting for its
commit. A refilling device took its offers for the whole folder, and said that the file was missing.

**Cause.** A survey offers a replaced version while its successor is uncommitted. But a version is linked to its successor only when that is shown, and the second never was.

**What let it in.** It needs a large save overtaken by the next, and a new flow within one fsync.

**Fix and test.** A device whose survey ends while a peer's replacement awaits its commit is no witness until then. `TestWitnessWaitsForTheCommitOfAVersionThatSkippedAnother`.
