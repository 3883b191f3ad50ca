# An export of one old database lacked commits

**Found by** a model testing the operator's tools in 0.3.0.

**Symptom.** `export --path app.db` of a home of 0.2.1 exited 0 with 1 row of 6.

**Cause.** A log was only given when its directory was walked.

**Fix.** [The same as on a full disk](upgrade-on-full-disk-hides-commits.md).

**Test.** `TestAnUpgradeOnAFullDiskHidesNoCommitAndNoLink`.
