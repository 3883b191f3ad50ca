# A helpdesk ended a rescue by the order of its evictions

**Found by** a model testing the revival of standbys.

**Symptom.** A helpdesk evicted the device that had made the standby, then the standby, then the other device. None of that warned that the files would go. `restore-shares` exited 0 in silence, and the rescue was refused for good.

**Cause.** The log does not say why a key was evicted. A standby that went after its sponsor was taken for a thief's, and any eviction of an admin's for an order to give the files up, even one that had come with no warning.

**Fix.** No rule on the log can tell the two stories apart, so an admin does. `restore-shares` names such a user, and `--revive USER` brings their oldest standby back. A routine run revives no more than before.

**Test.** `TestNoOrderOfAHelpdesksEvictionsDestroysTheFiles` and `TestAnAdminWhoWasNotWarnedHasGivenNoFilesUp`, in `test/e2e/rescue`.
