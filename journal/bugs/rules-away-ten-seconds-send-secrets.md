# Secrets were sent while git was on a commit with no rules

**Found by** the tester of known limits.

**Symptom.** Ten seconds after `git checkout` of an old commit, the files that the usual rules cover were synced.

**Cause.** Rules that are away looked like rules that are gone.

**Fix.** When the process that deletes them is `git checkout`, `switch`, `bisect` or `rebase`, their gap does not lapse. `unignore` ends it, and `status` names the files meanwhile.

Only the device that ran git knows this, and only until it restarts. The others see a deletion, and go on after ten seconds.

**Test.** `TestRulesHoldWhileGitIsOnACommitThatLacksThem`.
