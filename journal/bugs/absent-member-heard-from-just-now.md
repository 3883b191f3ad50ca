# An absent member had always been "last heard from just now"

**Found by** a model, through two tests of the verdict that failed on every run. No release had it.

**Symptom.** After a restart, a device said "Safe to close the lid" of files whose second copy was on a member that had been away for over a week. It should have said "Not sure".

**Cause.** [A fix](pages-say-what-no-longer-holds.md) let heartbeats count as hearing from a member, and capped their time at the present with `clock.Earliest`. That takes a zero time for "not set", and gives the other. A member with no link since the start has a zero time, so each look dated it to the present. The fix had been run against the page's tests, and not against those of the verdict.

**Fix.** A member that has had no link gives no sign of life.

**Test.** `TestVerdictNamesAnAbsentHolder` and `TestACacheDoubtsASecondCopyThatIsLongSilent`.
