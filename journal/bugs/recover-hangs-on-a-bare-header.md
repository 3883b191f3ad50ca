# `recover` hung on a bare header

**Found by** a model testing 0.4.0.

**Symptom.** With two devices lost, `recover` listed the changes of one and never returned.

**Cause.** A purge and a merge had left a version in the depot as a bare header, while an older parcel still claimed its content. `recover` waited for that content to come or fail. Nothing is fetched without an envelope, so it did neither.

**Fix.** Such a version counts as failed. `recover` names it, and the other device.

**Test.** `TestRecoveryEndsThoughAVersionHasComeAsABareHeader`.
