# A rotation after a loss of the hubs' disks shut out old circles

**Found by** a model testing the operator's tools after [the last fix of this rule](emptied-hub-refuses-a-circle-it-served.md). No release had it.

**Symptom.** Ann was enrolled by 0.1.0. While her devices were off every hub lost its disk, and the root key was then rotated. The hubs refused her, since her admin "was revoked before a hub had heard" of her.

**Cause.** Hubs took an unlisted circle of a revoked admin only if their disks were newer than the revocation. A loss before the revocation hides a sleeping circle just as well.

**Fix.** A hub takes it if its founding is dated before both the revocation and the loss, and a listed enrolment is older than the loss. The foundings of 0.1.0 are undated, and so count as earlier.
The first fix asked for no such enrolment, and so [let a revoked admin past every hub](undated-founding-passes-a-revocation.md).

**Cost.** After such a loss, a revoked admin who founds with 0.1.0, or sets a clock back, gets an empty circle past the hubs, which admins can list and evict.
We looked for a sign that an organisation began after 0.1.0. Neither `init` nor a certificate has a date.

**Left.** If only 0.1.0 had enrolled anyone before the loss, as in the case that was found, the hubs cannot tell their disks from their first, and Ann must be enrolled again.
An unused file of 0.1.0 is refused after a rotation, until its user is enrolled again. That release kept no record of it, and its circle is founded after the revocation, so it is byte for byte what the thief of the old key would bring. The manual now says so.

**Test.** It became `TestAfterALossOfDisksAndARotationNoDateClearsACircle`.

**Later.** The exception for a founding's date [was deleted](../enrolments-at-each-session.md).
