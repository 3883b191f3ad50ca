# A late rule spared the stores inside what it covered

**Found by** a model trying the variants of [another bug](late-ignore-rule-splits-a-unit.md). Release 0.3.0 did not have it.

**Symptom.** `tar` brought `vendor/`, and then a rule for it. The repositories and bundles in `vendor` were sent all the same.

**Cause.** A store whose marker no rule can take any more stays synced. A repository's or bundle's marker is its directory. `tar` had set its time, and `isYoung` looked for the version under that touch among a file's heads, of which a directory has none.

**Fix.** It reads the heads of either kind.

**Test.** `TestARuleThatComesLateTakesTheStoresInsideWhatItCovers`.
