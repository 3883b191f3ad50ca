# An undated founding got a revoked admin's circle past sound hubs

**Found by** a model testing the fix of [old circles that a rotation shut out](rotation-shuts-out-old-circles.md), which caused it. 0.3.0 took any such circle.

**Symptom.** No hub had lost anything. A revoked admin wrote an enrolment, and the hubs served its circle if the founding was undated, as that of 0.1.0 is, or dated before their first start.

**Cause.** That fix took every disk for a replacement, so a date that the founder chooses was all that it asked for.

**Fix.** The date counts only if a signed notice shows a loss: the revocation is older than the hub's disk, or a listed enrolment is older than the hubs' logs. The admin's tools know a loss by the second sign too. Disks that are replaced in turn keep the age of the logs.
Invariant: a founder's date alone excuses nothing.

**Options.** Keeping the fix opened every organisation, with no fault. Undoing it shut out old circles after any loss that came before a revocation. This shuts them out only if 0.1.0 alone had enrolled anyone before the loss. That loses no data, `status` says why, and a new enrolment mends it.

**Left.** By reading, an enrolment that was written before the hubs first started looks like a loss.

**Test.** `TestARevokedAdminFoundsNoCircle`, with an undated, a dated and a backdated founding, and `TestDisksThatWereReplacedInTurnExcuseNoRevokedAdmin`.

**Later.** The exception for a founding's date [was deleted](../enrolments-at-each-session.md).
